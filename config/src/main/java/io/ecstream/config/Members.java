package io.ecstream.config;

import io.ecstream.protocol.v1.Member;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** Converts between the sources and sinks of a configuration and the members of the log. */
public final class Members {
  private Members() {}

  public static boolean isMemberRole(NodeRole role) {
    return role == NodeRole.SOURCE || role == NodeRole.SINK;
  }

  /** Returns the sources and sinks of {@code config} in file order, as active members. */
  public static List<Member> listMembers(ClusterConfig config) {
    return config.nodes().stream()
        .filter(node -> isMemberRole(node.role()))
        .map(Members::toMember)
        .toList();
  }

  public static Member toMember(NodeConfig node) {
    return Member.newBuilder()
        .setId(node.id())
        .setRole(node.role() == NodeRole.SINK ? Member.Role.ROLE_SINK : Member.Role.ROLE_SOURCE)
        .setAddress(node.address())
        .setApiAddress(Objects.toString(node.apiAddress(), ""))
        .setHttpAddress(Objects.toString(node.httpAddress(), ""))
        .setZone(Objects.toString(node.zone(), ""))
        .setState(Member.State.STATE_ACTIVE)
        .build();
  }

  /** The log has no data directories, so the result has its id as one. */
  public static NodeConfig toNode(Member member) {
    return new NodeConfig(
        member.getId(),
        getRole(member),
        member.getAddress(),
        member.getApiAddress().isEmpty() ? null : member.getApiAddress(),
        member.getHttpAddress().isEmpty() ? null : member.getHttpAddress(),
        Path.of(member.getId()),
        null,
        null,
        member.getZone().isEmpty() ? null : member.getZone());
  }

  public static String getHost(Member member) {
    return HostPort.parse(member.getAddress()).host();
  }

  /** See {@link NodeConfig#getZoneOrHost}. */
  public static String getZoneOrHost(Member member) {
    return member.getZone().isEmpty() ? getHost(member) : member.getZone();
  }

  public static NodeRole getRole(Member member) {
    return member.getRole() == Member.Role.ROLE_SINK ? NodeRole.SINK : NodeRole.SOURCE;
  }

  /** Returns {@code joining}, {@code active} or {@code leaving}. */
  public static String formatState(Member member) {
    return EnumNames.format(member.getState()).substring("state_".length());
  }
}

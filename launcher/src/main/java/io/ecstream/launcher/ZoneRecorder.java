package io.ecstream.launcher;

import io.ecstream.client.AdminClient;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ConfigException;
import io.ecstream.config.Members;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.MemberList;
import java.util.Map;
import java.util.stream.Collectors;

/** Makes the zones of a cluster.yaml those of the running cluster's sources and sinks. */
public final class ZoneRecorder {
  private ZoneRecorder() {}

  /** Throws {@link ConfigException} if nothing has changed. */
  public static void recordZones(ClusterConfig config) throws InterruptedException {
    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(config))) {
      MemberList recorded = admin.listMembers();
      Map<String, String> zonesById =
          recorded.getMembersList().stream()
              .collect(Collectors.toMap(Member::getId, member -> getFileZone(config, member)));
      MemberList changed =
          admin.changeMembers(ChangeMembersRequest.newBuilder().putAllZones(zonesById).build());
      if (!changed.getMembersList().stream()
          .allMatch(member -> member.getZone().equals(zonesById.get(member.getId())))) {
        throw new ConfigException(
            "--record-zones needs cluster version 6; run 'ecstream cluster finalize-upgrade', or restart one source or sink with this file");
      }
    }
  }

  private static String getFileZone(ClusterConfig config, Member member) {
    return Members.listMembers(config).stream()
        .filter(listed -> listed.getId().equals(member.getId()))
        .filter(listed -> Members.getHost(listed).equals(Members.getHost(member)))
        .map(Member::getZone)
        .filter(zone -> !zone.isEmpty())
        .findAny()
        .orElseThrow(
            () ->
                new ConfigException(
                    "cluster.yaml must have %s with a zone, and on its recorded host %s"
                        .formatted(member.getId(), Members.getHost(member))));
  }
}

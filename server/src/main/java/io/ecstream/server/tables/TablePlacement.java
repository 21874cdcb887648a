package io.ecstream.server.tables;

import static io.ecstream.server.tables.TableTimeouts.TABLE_COPY_TIMEOUT_NANOS;

import io.ecstream.config.Members;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.wire.TableState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides which members copy a table. Two zones make it safe, and it gets a third copy, as the log
 * has. The members decide independently, and a disagreement costs an extra copy or a delay.
 *
 * <p>A third copy replaces no node that is merely down: after a node's failure, copying the whole
 * model history would compete with the failover.
 */
final class TablePlacement {
  private static final int COPY_COUNT = 3;

  private final TableRegistry registry;

  /** Those that are not leaving, sinks first. */
  private final List<Member> members;

  private final Set<String> usableIds;

  /** {@code isUsable} accepts the members that answer, and whose reports are current. */
  TablePlacement(MetadataState state, Predicate<String> isUsable) {
    registry = state.getTables();
    members =
        state.getMembers().getMembership().getMembersList().stream()
            .filter(member -> member.getState() != Member.State.STATE_LEAVING)
            .sorted(Comparator.comparing(member -> member.getRole() != Member.Role.ROLE_SINK))
            .toList();
    usableIds = members.stream().map(Member::getId).filter(isUsable).collect(Collectors.toSet());
  }

  /**
   * Returns how long {@code table} must have lacked copies before {@code nodeId} makes one: 0 if it
   * is the member to do so, longer if it only stands in for those, and empty if none is needed.
   */
  OptionalLong findCopyDelayNanos(TableState table, String nodeId) {
    List<Member> selected = new ArrayList<>();
    List<Member> candidates = new ArrayList<>();
    int downCount = 0;
    for (Member member : members) {
      String id = member.getId();
      boolean isHolder =
          table.getHolderIdsList().contains(id) || table.getUnconfirmedIdsList().contains(id);
      if (usableIds.contains(id)) {
        (isHolder || table.getRequesterIdsList().contains(id) ? selected : candidates).add(member);
      } else if (isHolder) {
        downCount++;
      }
    }
    while (!candidates.isEmpty()
        && (selected.size() + downCount < COPY_COUNT
            || !registry.areSeparateCopies(selected.stream().map(Member::getId).toList()))) {
      Member next =
          Collections.min(
              candidates, Comparator.comparingInt(member -> countOverlap(member, selected)));
      if (next.getId().equals(nodeId)) {
        return OptionalLong.of(0);
      }
      candidates.remove(next);
      selected.add(next);
    }
    int rank = candidates.stream().map(Member::getId).toList().indexOf(nodeId);
    return rank < 0 || registry.isSafe(table, usableIds::contains)
        ? OptionalLong.empty()
        : OptionalLong.of((rank + 1) * TABLE_COPY_TIMEOUT_NANOS);
  }

  /** Is lowest for a member of another zone, and then for one of another role. */
  private static int countOverlap(Member member, List<Member> selected) {
    String zone = Members.getZoneOrHost(member);
    boolean sharesZone =
        selected.stream().anyMatch(other -> Members.getZoneOrHost(other).equals(zone));
    boolean sharesRole = selected.stream().anyMatch(other -> other.getRole() == member.getRole());
    return (sharesZone ? 2 : 0) + (sharesRole ? 1 : 0);
  }
}

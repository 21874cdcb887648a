package io.ecstream.server.runtime;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Members;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.wire.Witness;
import io.ecstream.server.wire.WitnessList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The active sources and sinks are the witnesses of the controllers' commits. A witness receives an
 * entry only after one of its partners has been notified of the commit, so a starting controller
 * can ask the partners instead.
 */
public final class Witnesses {
  private Witnesses() {}

  /** Returns the list that applies until the log names the members. It has epoch 0. */
  public static WitnessList createInitialList(ClusterConfig config) {
    return createList(0, Members.listMembers(config));
  }

  public static WitnessList createList(long epoch, List<Member> members) {
    WitnessList.Builder list = WitnessList.newBuilder().setEpoch(epoch);
    for (Member member : members) {
      if (member.getState() == Member.State.STATE_ACTIVE) {
        list.addWitnesses(
            Witness.newBuilder().setId(member.getId()).setZone(Members.getZoneOrHost(member)));
      }
    }
    return list.build();
  }

  /** Returns the list with the higher epoch, or {@code first} if the epochs are equal. */
  public static WitnessList selectLaterList(WitnessList first, WitnessList second) {
    return second.getEpoch() > first.getEpoch() ? second : first;
  }

  public static List<String> listIds(WitnessList list) {
    return list.getWitnessesList().stream().map(Witness::getId).toList();
  }

  /** Maps each witness to the witnesses in other zones or, if there are none, to all others. */
  public static Map<String, List<String>> findPartnerIds(WitnessList list) {
    List<Witness> witnesses = list.getWitnessesList();
    boolean isSingleZone = witnesses.stream().map(Witness::getZone).distinct().count() == 1;
    Map<String, List<String>> partnerIds = new LinkedHashMap<>();
    for (Witness witness : witnesses) {
      partnerIds.put(
          witness.getId(),
          witnesses.stream()
              .filter(other -> !other.equals(witness))
              .filter(other -> isSingleZone || !other.getZone().equals(witness.getZone()))
              .map(Witness::getId)
              .toList());
    }
    return partnerIds;
  }

  /**
   * Returns whether {@code ids} include a witness and one of its partners. A starting controller
   * never does without both, so it learns whatever all of {@code ids} know.
   */
  public static boolean containsBackedWitness(WitnessList list, Collection<String> ids) {
    Map<String, List<String>> partnerIds = findPartnerIds(list);
    return ids.stream()
        .anyMatch(id -> !Collections.disjoint(partnerIds.getOrDefault(id, List.of()), ids));
  }
}

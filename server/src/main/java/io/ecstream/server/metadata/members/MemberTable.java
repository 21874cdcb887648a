package io.ecstream.server.metadata.members;

import io.ecstream.config.Members;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.Membership;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.WitnessList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sources and sinks, and the witness lists that follow from them. {@code MemberChanges} has the
 * rules by which they change.
 */
public final class MemberTable {
  /** Immutable, and replaced only by a change, so that a reader compares it quickly. */
  private Membership membership;

  public MemberTable(MetadataSnapshot snapshot) {
    Membership.Builder builder = snapshot.getMembership().toBuilder();
    int clusterVersion = snapshot.getDefinition().getFormatVersion();
    membership =
        builder
            .clearMembers()
            .addAllMembers(readMembers(snapshot.getMembership().getMembersList(), clusterVersion))
            .build();
  }

  /**
   * Removes the zones before version 5. Release 0.4.0 stored those of a newer client's request as
   * unknown fields, and ignored them.
   */
  public static List<Member> readMembers(List<Member> stored, int clusterVersion) {
    return clusterVersion >= ClusterVersion.V5
        ? stored
        : stored.stream().map(member -> member.toBuilder().clearZone().build()).toList();
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    if (isNamed()) {
      snapshot.setMembership(membership);
    }
  }

  public Membership getMembership() {
    return membership;
  }

  /** Returns false until a node of format version 3 has opened its session. */
  public boolean isNamed() {
    return membership.getEpoch() > 0;
  }

  public @Nullable Member findMember(String nodeId) {
    for (Member member : membership.getMembersList()) {
      if (member.getId().equals(nodeId)) {
        return member;
      }
    }
    return null;
  }

  public boolean hasState(String nodeId, Member.State state) {
    Member member = findMember(nodeId);
    return member != null && member.getState() == state;
  }

  public boolean isActive(String nodeId) {
    return hasState(nodeId, Member.State.STATE_ACTIVE);
  }

  public boolean isRemoved(String nodeId) {
    return membership.getRemovedIdsList().contains(nodeId);
  }

  /**
   * Returns whether {@code nodeId} is leaving or removed, so that no more copies may rely on it.
   */
  public boolean isWithdrawn(String nodeId) {
    return hasState(nodeId, Member.State.STATE_LEAVING) || isRemoved(nodeId);
  }

  /**
   * Returns whether two nodes count as two copies of results: they are in different zones, or the
   * active members have no other zone.
   */
  public boolean areSeparateResultCopies(String firstId, String secondId) {
    Member first = findMember(firstId);
    Member second = findMember(secondId);
    if (first == null || second == null) {
      return !isNamed();
    }
    String zone = Members.getZoneOrHost(first);
    return !Members.getZoneOrHost(second).equals(zone)
        || getWitnessList().getWitnessesList().stream()
            .allMatch(witness -> witness.getZone().equals(zone));
  }

  /** The rule of the logs of 0.4.0, in which any two sinks count as separate copies. */
  public boolean areSinksOrSeparateResultCopies(String firstId, String secondId) {
    return (isSink(firstId) && isSink(secondId)) || areSeparateResultCopies(firstId, secondId);
  }

  private boolean isSink(String nodeId) {
    Member member = findMember(nodeId);
    return member != null && member.getRole() == Member.Role.ROLE_SINK;
  }

  /** Returns the current list, which is empty unless {@link #isNamed}. */
  public WitnessList getWitnessList() {
    return isNamed()
        ? membership.getWitnessListsList().getLast()
        : WitnessList.getDefaultInstance();
  }

  /** Returns whether an earlier witness list waits for {@code nodeId} to confirm a later one. */
  public boolean isConfirmationDue(String nodeId) {
    return listEarlierLists().stream().anyMatch(list -> isAwaited(list, nodeId));
  }

  /** Returns the lists that are still in force beside the current one. */
  public List<WitnessList> listEarlierLists() {
    return membership
        .getWitnessListsList()
        .subList(0, Math.max(0, membership.getWitnessListsCount() - 1));
  }

  /** Ends each earlier list of which a witness and its partner have applied a later one. */
  public void recordAppliedEpoch(String nodeId, long appliedEpoch) {
    List<WitnessList> lists = new ArrayList<>(membership.getWitnessListsList());
    for (int index = lists.size() - 2; index >= 0; index--) {
      WitnessList list = lists.get(index);
      if (isAwaited(list, nodeId)
          && membership.getWitnessLists(index + 1).getEpoch() <= appliedEpoch) {
        lists.set(index, list.toBuilder().addInformedIds(nodeId).build());
      }
    }
    lists.removeIf(list -> Witnesses.containsBackedWitness(list, list.getInformedIdsList()));
    updateMembership(builder -> builder.clearWitnessLists().addAllWitnessLists(lists));
  }

  /** Records that a member has applied {@code list}. */
  public void confirmList(WitnessList list) {
    if (list.getEpoch() > membership.getConfirmedList().getEpoch()) {
      updateMembership(builder -> builder.setConfirmedList(list));
    }
  }

  /**
   * Ends the lists before {@code confirmedEpoch}, whose confirmation a member has applied. That
   * entry was delivered under each of those lists, so every log that one of them could admit has
   * it, and makes the starting controller use the later list instead.
   */
  public void endListsBefore(long confirmedEpoch) {
    List<WitnessList> lists =
        membership.getWitnessListsList().stream()
            .filter(list -> list.getEpoch() >= confirmedEpoch)
            .toList();
    updateMembership(builder -> builder.clearWitnessLists().addAllWitnessLists(lists));
  }

  /** Starts an epoch if {@code update} changes the members, and a list if it changes witnesses. */
  public void updateMembership(Consumer<Membership.Builder> update) {
    Membership.Builder builder = membership.toBuilder();
    update.accept(builder);
    if (!builder.getMembersList().equals(membership.getMembersList())) {
      builder.setEpoch(membership.getEpoch() + 1);
      WitnessList list = Witnesses.createList(builder.getEpoch(), builder.getMembersList());
      if (!list.getWitnessesList().equals(getWitnessList().getWitnessesList())) {
        builder.addWitnessLists(list);
      }
    }
    Membership updated = builder.build();
    if (!updated.equals(membership)) {
      membership = updated;
    }
  }

  private static boolean isAwaited(WitnessList list, String nodeId) {
    return Witnesses.listIds(list).contains(nodeId) && !list.getInformedIdsList().contains(nodeId);
  }
}

package io.ecstream.bench.run;

import io.ecstream.config.ClusterConfig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The fault of a benchmark. Times count from the end of the warm-up.
 *
 * @param processorsPerGroup how many processors of every group fail
 * @param nodeIds further nodes that fail at the same time, by id or as {@code leading-controller}
 * @param rejoinTime when the nodes are restarted or resumed; null for after the measurement
 * @param period from one failure to the next, if the rejoin has ended by then; null for one failure
 */
public record FaultSpec(
    Kind kind,
    int processorsPerGroup,
    List<String> nodeIds,
    Duration failureTime,
    @Nullable Duration rejoinTime,
    @Nullable Duration period) {

  /** SIGKILL and a restart, or SIGSTOP and SIGCONT. */
  public enum Kind {
    NONE,
    KILL,
    PAUSE
  }

  /** Throws if {@code config} lacks a node that is to fail. */
  public void validateNodes(ClusterConfig config) {
    int groupSize = config.getGroupSize();
    if (processorsPerGroup < 0 || processorsPerGroup > groupSize) {
      throw new IllegalArgumentException(
          "the fault count is %d; expected 0 to %d, the size of a group"
              .formatted(processorsPerGroup, groupSize));
    }
    nodeIds.stream()
        .filter(id -> !id.equals(LeadingController.OPTION_NAME))
        .forEach(config::getNode);
  }

  /** Returns whether more processors of a group fail than its parity replaces. */
  boolean stopsOutput(ClusterConfig config) {
    return kind != Kind.NONE && processorsPerGroup > config.parityPieceCount();
  }

  /** Returns the ids of the nodes that fail; {@code seed} chooses the processors. */
  public List<String> selectNodes(ClusterConfig config, long seed)
      throws IOException, InterruptedException {
    validateNodes(config);
    List<String> selectedIds = new ArrayList<>();
    for (String nodeId : nodeIds) {

      selectedIds.add(
          nodeId.equals(LeadingController.OPTION_NAME)
              ? LeadingController.queryNodeId(config)
              : nodeId);
    }
    selectedIds.addAll(chooseProcessors(config, processorsPerGroup, new Random(seed)));
    return kind == Kind.NONE ? List.of() : selectedIds.stream().distinct().toList();
  }

  /** Returns the ids of {@code countPerGroup} random processors of every group. */
  public static List<String> chooseProcessors(
      ClusterConfig config, int countPerGroup, Random random) {
    List<String> chosenIds = new ArrayList<>();
    for (List<String> group : config.getProcessorGroups().values()) {
      List<String> members = new ArrayList<>(group);
      Collections.shuffle(members, random);
      members.stream().limit(countPerGroup).forEach(chosenIds::add);
    }
    return chosenIds;
  }

  /** Returns a few ids, or the count of many, for a progress line. */
  public static String describeNodes(List<String> nodeIds) {
    return nodeIds.size() <= 6 ? String.join(", ", nodeIds) : nodeIds.size() + " nodes";
  }
}

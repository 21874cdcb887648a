package io.ecstream.cli.consume;

import io.ecstream.cli.consume.ResultDirectory.RotationLimits;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.protocol.v1.FencedReader;
import io.ecstream.protocol.v1.Subscription;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finishes the hidden file of a directory that no later run continues, because its subscription was
 * divided or deleted or has expired, or because another reader has opened its shard.
 */
record AbandonedDirectory(
    OutputPaths paths, ClientConfig config, String subscriptionName, @Nullable Integer shardIndex) {
  private static final RotationLimits NO_LIMITS = new RotationLimits(Long.MAX_VALUE, Duration.ZERO);

  /**
   * Call this after a run has failed, and has closed the directory. Returns a note for the user.
   *
   * @param owner null if the run has not found its subscription or shard
   * @param fencedToken the run's reader token, if another reader has opened its shard
   */
  Optional<String> finishHiddenFile(@Nullable OutputOwner owner, OptionalLong fencedToken)
      throws InterruptedException {
    if (!Files.exists(paths.file())) {
      return Optional.empty();
    }
    try {
      Subscription current = findSubscription();
      if (current == null || (owner != null && !createOwner(current, shardIndex).equals(owner))) {
        return owner == null
            ? describeHiddenRows("its subscription does not exist")
            : publishRows(owner, Long.MAX_VALUE, false);
      }
      if (current.getIsExpired()) {
        return publishRows(createOwner(current, shardIndex), Long.MAX_VALUE, false);
      }
      if (fencedToken.isPresent()) {
        OptionalLong lastCommit = findFencedCommit(current, fencedToken.getAsLong());
        return publishRows(
            createOwner(current, shardIndex),
            lastCommit.orElse(getLastCommit(current, shardIndex)),
            lastCommit.isPresent());
      }
      if (current.getShardsCount() == 0) {
        return Optional.empty();
      }
      if (current.hasDivisionOffset()) {
        return publishRows(createOwner(current, null), current.getDivisionOffset(), true);
      }
      // Each shard has started at the last commit of the undivided subscription.
      return publishRows(
          createOwner(current, null),
          IntStream.range(0, current.getShardsCount())
              .mapToLong(index -> getLastCommit(current, index))
              .min()
              .orElseThrow(),
          false);
    } catch (IOException | ClientException | IllegalArgumentException e) {
      return describeHiddenRows(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Returns empty if the cluster has not recorded the last commit of that reader, or evicted it.
   */
  private OptionalLong findFencedCommit(Subscription subscription, long readerToken) {
    return shardIndex == null
        ? OptionalLong.empty()
        : subscription.getShards(shardIndex).getFencedReadersList().stream()
            .filter(reader -> reader.getReaderToken() == readerToken)
            .mapToLong(FencedReader::getCommittedOffset)
            .findFirst();
  }

  /** {@code isExact} means that the next readers have started at {@code maxOffset}. */
  private Optional<String> publishRows(OutputOwner owner, long maxOffset, boolean isExact)
      throws IOException {
    try (OutputState state = OutputState.open(paths, owner)) {
      if (!state.hasRows()) {
        return Optional.empty();
      }
      long recordedOffset = state.getCommittedOffset();
      try (ResultDirectory directory =
          new ResultDirectory(state, ResultFormat.DEFAULT, NO_LIMITS)) {
        long endOffset = directory.finishAbandonedFile(maxOffset);
        return Optional.of(
            "The finished files of %s now have its rows below offset %d.%s"
                .formatted(
                    paths.getDirectory(),
                    endOffset,
                    !isExact && endOffset > recordedOffset
                        ? " Another reader can repeat those from offset %d on."
                            .formatted(recordedOffset)
                        : ""));
      }
    }
  }

  private Optional<String> describeHiddenRows(String reason) {
    return Optional.of(
        "%s can have rows that no finished file has, and was not finished: %s"
            .formatted(paths.file(), reason));
  }

  private @Nullable Subscription findSubscription() throws InterruptedException {
    try (AdminClient admin = new AdminClient(config)) {
      return admin.listSubscriptions().getSubscriptionsList().stream()
          .filter(subscription -> subscription.getName().equals(subscriptionName))
          .findAny()
          .orElse(null);
    }
  }

  private OutputOwner createOwner(Subscription subscription, @Nullable Integer index) {
    return new OutputOwner(
        config.clusterId(), subscriptionName, subscription.getCreationToken(), index);
  }

  private static long getLastCommit(Subscription subscription, @Nullable Integer index) {
    return ResultFile.getCommittedOffset(SubscriptionClient.selectShard(subscription, index));
  }
}

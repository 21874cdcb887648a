package io.ecstream.server.consensus;

import io.ecstream.files.FileIdentity;
import java.io.Closeable;
import java.io.IOException;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches the {@link RaftMember} on a thread of its own, and replaces it when it fails. After a
 * failed write Ratis refuses all later ones, so a controller whose disk was full must start again.
 */
final class RaftSupervisor implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftSupervisor.class);
  private static final long CHECK_PERIOD_MILLIS = 100;
  private static final long RESTART_DELAY_MILLIS = 1000;
  private static final long CANDIDACY_TIMEOUT_MILLIS = 2000;

  private final RaftSettings settings;
  private final EntryDelivery delivery;
  private final RaftEndpoint.Sender sender;
  private final FileIdentity lockFileIdentity;
  private final Thread thread;
  private volatile RaftMember member;
  private volatile boolean isClosed;
  private volatile @Nullable IOException directoryLoss;
  private String loggedLeader = "";
  private OptionalLong candidacyProgress = OptionalLong.empty();
  private long stalledCheckCount;

  /** Starts the first member, and throws if that fails. */
  RaftSupervisor(
      RaftSettings settings,
      EntryDelivery delivery,
      RaftEndpoint.Sender sender,
      FileIdentity lockFileIdentity)
      throws IOException {
    this.settings = settings;
    this.delivery = delivery;
    this.sender = sender;
    this.lockFileIdentity = lockFileIdentity;
    member = new RaftMember(settings, delivery, sender);
    thread = Thread.ofPlatform().name("raft-supervisor").daemon().start(this::superviseMembers);
  }

  /** Returns the latest member, which may have failed. */
  RaftMember getMember() {
    return member;
  }

  /** Returns why the storage directory is gone, if it is. No member runs after that. */
  Optional<IOException> findDirectoryLoss() {
    return Optional.ofNullable(directoryLoss);
  }

  @Override
  public void close() throws IOException {
    // No interrupt: it would close the file channels of a member that is starting.
    isClosed = true;
    try {
      thread.join();
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    member.close();
  }

  private void superviseMembers() {
    try {
      while (!isClosed && directoryLoss == null && verifyDirectory()) {
        Optional<String> failure = member.findFailure().or(this::findStalledCandidacy);
        if (failure.isPresent()) {
          LOGGER.error("Leaving the quorum until the Raft log can be reopened: {}", failure.get());
          replaceMember();
        } else if (member.hasDiverged()) {
          discardDivergedLog();
          replaceMember();
        } else {
          member.getSlowLeaderMonitor().probeTermSync();
          logLeaderChange();
          Thread.sleep(CHECK_PERIOD_MILLIS);
        }
      }
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
  }

  /** Closes the member and returns false if the locked storage directory is no longer in place. */
  private boolean verifyDirectory() {
    try {
      lockFileIdentity.verifyPath();
      return true;
    } catch (IOException loss) {
      try {
        member.close();
      } catch (IOException closeFailure) {
        loss.addSuppressed(closeFailure);
      }
      directoryLoss = loss;
      return false;
    }
  }

  private void discardDivergedLog() {
    try {
      member.close();
      member
          .getDirectory()
          .moveLogAside(
              "it has entries that the other controllers discarded while this one was unreachable");
    } catch (IOException exception) {
      LOGGER.warn("Cannot move the diverged Raft log; trying again: {}", exception.toString());
    }
  }

  /** A candidate that fails to store its term stops asking for votes, and stays a candidate. */
  private Optional<String> findStalledCandidacy() {
    OptionalLong progress = member.findCandidacyProgress();
    boolean isStalled = progress.isPresent() && progress.equals(candidacyProgress);
    candidacyProgress = progress;
    stalledCheckCount = isStalled ? stalledCheckCount + 1 : 0;
    return stalledCheckCount * CHECK_PERIOD_MILLIS > CANDIDACY_TIMEOUT_MILLIS
        ? Optional.of("its election has stopped, which a failed write of the term causes")
        : Optional.empty();
  }

  private void logLeaderChange() {
    String leader = member.describeLeader();
    if (!leader.equals(loggedLeader)) {
      loggedLeader = leader;
      LOGGER.info("Leader: {}", leader);
    }
  }

  private void replaceMember() throws InterruptedException {
    while (!isClosed) {
      try {
        member.close();
        Thread.sleep(RESTART_DELAY_MILLIS);
        if (!verifyDirectory()) {
          return;
        }
        new FreeSpace(settings).verifyAvailable();
        member = new RaftMember(settings, delivery, sender);
        return;
      } catch (IOException | RuntimeException exception) {
        LOGGER.warn(
            "Cannot reopen the Raft log in {}; trying again: {}",
            settings.getStorageDirectory(),
            exception.toString());
      }
    }
  }
}

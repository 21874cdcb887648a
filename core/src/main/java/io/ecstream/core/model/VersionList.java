package io.ecstream.core.model;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive versions of a {@link WeightTable}, which share two arrays of entries. Each version
 * links to the next one with their {@link TableChanges}, and a reader first moves an array to its
 * version by applying the changes between them. Thread-safe.
 *
 * <p>Training uses one array and predictions the other, so each normally moves forward by a few
 * versions, and neither waits for the other. No link points backward, so the versions before the
 * oldest one in use are garbage.
 */
final class VersionList {
  /**
   * An array that no reader uses still follows at this distance, or it would retain all changes.
   */
  private static final long MAX_LAG_BYTES = 32 << 20;

  /** The heap that a version takes beside its changes. */
  static final int VERSION_OVERHEAD_BYTES = 256;

  /** One element of the list. */
  static final class Version {
    private final long id;

    /** The memory of the versions up to this one. It increases strictly. */
    private final long positionBytes;

    private volatile @Nullable Link link;

    Version(long id, long positionBytes) {
      this.id = id;
      this.positionBytes = positionBytes;
    }

    private Link getLink() {
      return Objects.requireNonNull(link);
    }
  }

  private record Link(TableChanges changes, Version next) {}

  /** An array with the entries of one version at a time. */
  static final class Cursor {
    private final ReentrantLock lock = new ReentrantLock();
    private final long[] entries;
    private Version version;

    /** As in {@link TableEditor}; null for an array that no update writes. */
    private final @Nullable BitSet usedBlocks;

    private Cursor(long[] entries, @Nullable BitSet usedBlocks, Version version) {
      this.usedBlocks = usedBlocks;
      this.entries = entries;
      this.version = version;
    }

    /** {@code reader} gets the entries of {@code target}, and must not keep the array. */
    <T> T readEntries(Version target, Function<long[], T> reader) {
      lock.lock();
      try {
        boolean isForward = version.positionBytes < target.positionBytes;
        visitChanges(
            isForward ? version : target, isForward ? target : version, this::applyChanges);
        version = target;
        return reader.apply(entries);
      } finally {
        lock.unlock();
      }
    }

    private void applyChanges(TableChanges changes) {
      changes.applyTo(entries);
      if (usedBlocks != null) {
        changes.markBlocks(usedBlocks);
      }
    }

    private void limitLag(Version latest) {
      if (lock.tryLock()) {
        try {
          while (latest.positionBytes - version.positionBytes > MAX_LAG_BYTES) {
            applyChanges(version.getLink().changes());
            version = version.getLink().next();
          }
        } finally {
          lock.unlock();
        }
      }
    }
  }

  final Cursor training;
  final Cursor scoring;

  /** Those of {@link #training}, whose lock guards them. */
  final BitSet usedBlocks = new BitSet();

  /** Whether the list keeps its one version, and so needs one array. */
  final boolean isSealed;

  /** Takes ownership of {@code entries}, which are those of {@code first}. */
  VersionList(long[] entries, Version first, boolean isSealed) {
    this.isSealed = isSealed;
    usedBlocks.set(0, entries.length / TableEditor.BLOCK_SIZE);
    training = new Cursor(entries, usedBlocks, first);
    scoring = isSealed ? training : new Cursor(entries.clone(), null, first);
  }

  /** Returns the changes from {@code start} to {@code end}, or empty if that is no later one. */
  static List<TableChanges> listChanges(Version start, Version end) {
    List<TableChanges> steps = new ArrayList<>();
    visitChanges(start, end, steps::add);
    return steps;
  }

  private static void visitChanges(Version start, Version end, Consumer<TableChanges> visitor) {
    for (Version current = start;
        current.positionBytes < end.positionBytes;
        current = current.getLink().next()) {
      visitor.accept(current.getLink().changes());
    }
  }

  /**
   * Returns the version after {@code previous}, whose table has {@code id}. Returns null if another
   * table follows {@code previous}, because a list does not branch.
   */
  synchronized @Nullable Version tryAppend(Version previous, TableChanges changes, long id) {
    Link link = previous.link;
    if (link != null) {
      return link.next().id == id ? link.next() : null;
    }
    Version next =
        new Version(id, previous.positionBytes + changes.getByteCount() + VERSION_OVERHEAD_BYTES);
    previous.link = new Link(changes, next);
    return next;
  }

  /**
   * Like {@link #tryAppend}, for a reader of {@link #training} that has applied {@code changes} to
   * the entries of {@code previous}.
   */
  @Nullable Version tryAppendApplied(Version previous, TableChanges changes, long id) {
    Version next = tryAppend(previous, changes, id);
    if (next == null) {
      training.applyChanges(changes);
    } else {
      training.version = next;
    }
    return next;
  }

  /** Call after each append, outside any read. */
  void limitLag(Version latest) {
    training.limitLag(latest);
    scoring.limitLag(latest);
  }
}

package io.ecstream.core.model;

import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The entries of one version of the hashed weights. An entry has the weight in its low half and the
 * sum of its squared gradients in its high half, both as float32. A further entry beyond the table
 * stays zero, for the rows that lack a term.
 *
 * <p>The value is immutable and thread-safe, although an update writes in place: see {@link
 * VersionList}. A version retains the changes of all later ones, so one that is kept for long must
 * be {@linkplain #detach detached}.
 */
public final class WeightTable {
  private final TableReference reference;

  /** Null for a table of zeros, which has no arrays until its first update. */
  private final @Nullable VersionList versions;

  private final VersionList.Version version;

  /** The update that has produced this version, or null. */
  private final @Nullable Update update;

  private record Update(long baseId, TableChanges changes) {}

  private WeightTable(
      TableReference reference,
      @Nullable VersionList versions,
      VersionList.Version version,
      @Nullable Update update) {
    this.reference = reference;
    this.versions = versions;
    this.version = version;
    this.update = update;
  }

  static WeightTable createEmpty(int size) {
    TableReference reference = TableReference.createEmpty(size);
    return new WeightTable(reference, null, new VersionList.Version(reference.id(), 0), null);
  }

  /** Takes ownership of {@code entries}, which have the content of {@code reference}. */
  static WeightTable wrapEntries(long[] entries, TableReference reference, boolean isDetached) {
    VersionList.Version first = new VersionList.Version(reference.id(), 0);
    return new WeightTable(reference, new VersionList(entries, first, isDetached), first, null);
  }

  static long packEntry(float weight, float squaredSum) {
    return (long) Float.floatToRawIntBits(squaredSum) << Integer.SIZE
        | Integer.toUnsignedLong(Float.floatToRawIntBits(weight));
  }

  static double getWeight(long entry) {
    return Float.intBitsToFloat((int) entry);
  }

  static double getSquaredSum(long entry) {
    return Float.intBitsToFloat((int) (entry >>> Integer.SIZE));
  }

  public TableReference getReference() {
    return reference;
  }

  /** Returns about the memory of this version, without the arrays that it shares. */
  public long estimateAddedBytes() {
    return VersionList.VERSION_OVERHEAD_BYTES
        + (update == null ? 0L : update.changes().getByteCount());
  }

  /** Returns the most memory that the arrays take, which any version that shares them retains. */
  public long boundArrayBytes() {
    return 2L * Long.BYTES * reference.size();
  }

  /** Returns a copy that retains nothing else. Its first update copies it again. */
  public WeightTable detach() {
    return versions == null || versions.isSealed ? this : copyTable(/* isDetached= */ true);
  }

  /** Returns what {@link #applyEncodedChanges} needs, or null unless this follows {@code base}. */
  @SuppressWarnings("ReferenceEquality") // Only versions of one list have changes between them.
  public @Nullable ByteBuffer encodeChangesSince(WeightTable base) {
    List<TableChanges> steps =
        versions == base.versions ? VersionList.listChanges(base.version, version) : List.of();
    long byteCount = steps.stream().mapToLong(TableChanges::getByteCount).sum();
    if (steps.isEmpty() || byteCount > reference.estimateSnapshotBytes()) {
      return null;
    }
    ByteBuffer target = LittleEndian.allocateBytes((int) byteCount);
    steps.forEach(changes -> changes.writeTo(target));
    return target.flip();
  }

  /**
   * Returns the later version in arrays of its own, since the training of this one may continue.
   *
   * @throws IllegalArgumentException if {@code bytes} are no changes of such a table
   */
  public WeightTable applyEncodedChanges(ByteBuffer bytes) {
    TableChanges changes = TableChanges.readFrom(LittleEndian.viewBytes(bytes), reference.size());
    long[] entries = copyEntries();
    TableEditor editor = new TableEditor(entries, new BitSet(), reference);
    changes.applyTo(editor);
    return wrapEntries(entries, editor.getReference(), /* isDetached= */ false);
  }

  /** Returns the changes from {@code previous}, or null unless one update separates them. */
  @Nullable TableChanges findChangesFrom(TableReference previous) {
    if (reference.equals(previous)) {
      return TableChanges.NONE;
    }
    return update != null && update.baseId() == previous.id() ? update.changes() : null;
  }

  /** Runs {@code reader}, which gets null for a table of zeros, and must not keep the array. */
  <T> T readForScoring(Function<long @Nullable [], T> reader) {
    return versions == null ? reader.apply(null) : versions.scoring.readEntries(version, reader);
  }

  /** Like {@link #readForScoring}, on the array that {@link #updateEntries} writes. */
  <T> T readForTraining(Function<long @Nullable [], T> reader) {
    return versions == null ? reader.apply(null) : versions.training.readEntries(version, reader);
  }

  /** Returns whether a read of {@code other} uses the same arrays, and so the same locks. */
  @SuppressWarnings("ReferenceEquality")
  public boolean sharesArraysWith(WeightTable other) {
    return versions == other.versions;
  }

  /** Returns a new array with the entries. */
  long[] copyEntries() {
    // The allocation takes longer than the copy, and needs no lock.
    long[] copy = new long[reference.size() + 1];
    return readForScoring(
        entries -> {
          if (entries != null) {
            System.arraycopy(entries, 0, copy, 0, copy.length);
          }
          return copy;
        });
  }

  /** Returns the version that {@code edit} produces from this one. */
  WeightTable updateEntries(Consumer<TableEditor> edit) {
    VersionList list = versions;
    if (list == null || list.isSealed) {
      return copyTable(/* isDetached= */ false).updateEntries(edit);
    }
    record Edit(
        TableReference reference, TableChanges changes, VersionList.@Nullable Version next) {}
    Edit result =
        list.training.readEntries(
            version,
            entries -> {
              TableEditor editor = new TableEditor(entries, list.usedBlocks, reference);
              edit.accept(editor);
              TableChanges changes = editor.getChanges();
              TableReference next = editor.getReference();
              return new Edit(next, changes, list.tryAppendApplied(version, changes, next.id()));
            });
    return createSuccessor(result.next(), result.changes(), result.reference());
  }

  /** Returns the version after {@code changes}, which another node has found to be {@code next}. */
  WeightTable applyChanges(TableChanges changes, TableReference next) {
    return createSuccessor(
        versions == null || versions.isSealed
            ? null
            : versions.tryAppend(version, changes, next.id()),
        changes,
        next);
  }

  /** Without an {@code appended} version, continues on a copy of this one. */
  private WeightTable createSuccessor(
      VersionList.@Nullable Version appended, TableChanges changes, TableReference next) {
    if (versions == null || appended == null) {
      return copyTable(/* isDetached= */ false).applyChanges(changes, next);
    }
    versions.limitLag(appended);
    return new WeightTable(next, versions, appended, new Update(reference.id(), changes));
  }

  private WeightTable copyTable(boolean isDetached) {
    return wrapEntries(copyEntries(), reference, isDetached);
  }
}

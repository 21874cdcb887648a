package io.ecstream.server.tables;

import static io.ecstream.server.runtime.Timeouts.PROGRESS_REPORT_INTERVAL_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.HashedWeights;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.TableReference;
import io.ecstream.core.model.TableSnapshot;
import io.ecstream.core.model.WeightTable;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.wire.Checkpoint;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Brings tables into a sink's memory. All methods run on the role thread. */
public final class TableLoader implements ModelLoader {
  /** The heap that a sink needs for each weight: for its versions, a snapshot and an export. */
  private static final long HEAP_BYTES_PER_WEIGHT = 160;

  /** For each challenger and for the job's optimizer beside them: its versions and snapshots. */
  private static final long HEAP_BYTES_PER_CANDIDATE_WEIGHT = 40;

  private final Environment environment;
  private final TableHolder holder;
  private final TableCache cache;
  private final Interval retryInterval = Interval.ofNanos(PROGRESS_REPORT_INTERVAL_NANOS);
  private boolean isLoading;

  public TableLoader(Environment environment, TableHolder holder) {
    this.environment = environment;
    this.holder = holder;
    cache = holder.getCache();
  }

  /** Stops this sink if its heap is too small for {@code job}. */
  public static void requireHeap(Job job, Environment environment) {
    try {
      validateHeap(job, "this one", environment.getMaxResultIndexBytes());
    } catch (IllegalArgumentException e) {
      throw new FatalNodeException(String.valueOf(e.getMessage()));
    }
  }

  /**
   * Throws {@link IllegalArgumentException} if the heap with which any sink has last started is too
   * small for {@code job}.
   */
  public static void validateSinkHeaps(Job job, MetadataState state) {
    for (String sinkId : state.getSinkPairs().listSinkIds()) {
      long indexBytes = state.getSession(sinkId).getMaxResultIndexBytes();
      if (indexBytes > 0 && !state.getMembers().isWithdrawn(sinkId)) {
        validateHeap(job, sinkId, indexBytes);
      }
    }
  }

  private static void validateHeap(Job job, String sinkName, long maxResultIndexBytes) {
    int challengerCount = job.challengers().size();
    long bytesPerWeight =
        HEAP_BYTES_PER_WEIGHT + TableMemory.countCandidates(job) * HEAP_BYTES_PER_CANDIDATE_WEIGHT;
    long requiredMib = job.hasHashedColumns() ? (bytesPerWeight << job.hashing().bits()) >> 20 : 0;
    long heapMib = (maxResultIndexBytes * Environment.RESULT_INDEX_HEAP_DIVISOR) >> 20;
    if (heapMib < requiredMib) {
      throw new IllegalArgumentException(
          "hash_bits is %d%s, which needs a heap of %d MiB in each sink, but %s has %d MiB; reduce hash_bits, or raise -Xmx in ECSTREAM_SINK_JAVA_OPTIONS"
              .formatted(
                  job.hashing().bits(),
                  challengerCount == 0 ? "" : " with " + challengerCount + " challengers",
                  requiredMib,
                  sinkName,
                  heapMib));
    }
  }

  @Override
  public Model resolveTable(Model model, long batch) {
    cache.setChainBatch(batch);
    HashedWeights weights = model.getHashedWeights();
    if (weights.hasTable()) {
      cache.recordLatest(weights.getReference().usedCount() == 0 ? null : weights.getTable());
      return model;
    }
    WeightTable table = cache.findTable(weights.getReference().id());
    if (table != null) {
      cache.recordLatest(table);
      return model.withTable(table);
    }
    if (!isLoading && retryInterval.tryRestart(environment.getNanoTime())) {
      isLoading = true;
      loadVersion(weights.getReference(), "", () -> isLoading = false);
    }
    return model;
  }

  /** Returns whether the serialized {@code model} needs no table, or one that is in memory. */
  public boolean isInMemory(ByteString model) {
    TableReference reference = TableRegistry.findReference(model);
    return reference == null || cache.findTable(reference.id()) != null;
  }

  /** Lets this sink supply the table of {@code model} to a request that follows in this poll. */
  public void addImport(Model model) {
    if (model.getHashedWeights().getReference().usedCount() > 0) {
      cache.addImport(model.getHashedWeights().getTable());
    }
  }

  /**
   * Gives {@code completion} the model with its table, to be read only; or empty if none has it.
   */
  public void readModel(Model model, Consumer<Optional<Model>> completion) {
    TableReference reference = model.getHashedWeights().getReference();
    WeightTable cached = cache.findTable(reference.id());
    if (model.getHashedWeights().hasTable() || cached != null) {
      completion.accept(Optional.of(cached == null ? model : model.withTable(cached)));
      return;
    }
    loadTable(
        reference,
        /* baseId= */ 0,
        "",
        /* isDetached= */ true,
        table -> completion.accept(table.map(model::withTable)));
  }

  /** Call in each poll, with the state after the sink's latest result. */
  public void poll(Checkpoint latest) {
    cache.evictTables(TableRegistry.findReference(latest.getModel()), latest.getNextBatch());
  }

  /** Call in each poll, with the learner of the latest job. */
  public void chargeTables(Learner learner) {
    environment
        .getMemory()
        .getBudget(MemoryUse.TABLES)
        .setBytes(
            TableMemory.computeChargedBytes(learner, environment.getMemory())
                + cache.getByteCount());
  }

  /** Adds a version to the cache if it can be read, and then runs {@code completion}. */
  void loadVersion(TableReference reference, String preferredId, Runnable completion) {
    WeightTable latest = cache.findLatest();
    loadTable(
        reference,
        latest != null && latest.getReference().size() == reference.size()
            ? latest.getReference().id()
            : 0,
        preferredId,
        /* isDetached= */ false,
        table -> {
          // The chain may have computed the version meanwhile.
          if (table.isPresent() && cache.findTable(reference.id()) == null) {
            cache.recordLatest(table.get());
          }
          completion.run();
        });
  }

  /**
   * Fails if the cache evicts the version {@code baseId} before the changes since it arrive. The
   * fetch can take seconds, and must not retain that version and so every later one.
   */
  private void loadTable(
      TableReference reference,
      long baseId,
      String preferredId,
      boolean isDetached,
      Consumer<Optional<WeightTable>> completion) {
    holder.readTable(
        reference.id(),
        baseId,
        preferredId,
        result -> {
          WeightTable base = cache.findTable(baseId);
          environment.compute(
              () ->
                  result
                      .flatMap(fetched -> decodeTable(fetched, base, isDetached))
                      .filter(table -> table.getReference().equals(reference)),
              completion);
        });
  }

  private static Optional<WeightTable> decodeTable(
      TableFetch.Result fetched, @Nullable WeightTable base, boolean isDetached) {
    ByteBuffer bytes = fetched.bytes().asReadOnlyByteBuffer();
    try {
      return fetched.baseId() == 0
          ? Optional.of(TableSnapshot.decodeTable(bytes, isDetached))
          : Optional.ofNullable(base).map(table -> table.applyEncodedChanges(bytes));
    } catch (IllegalArgumentException _) {
      // The caller repeats the load, as after any failure.
      return Optional.empty();
    }
  }
}

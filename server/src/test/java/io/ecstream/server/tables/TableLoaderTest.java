package io.ecstream.server.tables;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.TableReference;
import io.ecstream.core.model.WeightTable;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.server.holder.FakeRecordLog;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scenario;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.wire.TablePart;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A sink that has requested the changes from its latest version to one of the other sink. */
class TableLoaderTest {
  private static final String PEER_ID = "sink-1";

  /** The arrays of one table take as much as the cache's limit. */
  private static final int HASH_BITS = 21;

  private final Job job =
      Job.withDefaults(List.of(Feature.createHashed("customer", 0)))
          .withHashing(new HashSettings(List.of(), HASH_BITS));
  private final Learner learner = new Learner(job);
  private final Scheduler scheduler = new Scheduler();
  private final SimulatedProcess process;
  private final TableHolder holder;
  private final TableLoader loader;
  private final TableCache cache;
  private TablePart response = TablePart.getDefaultInstance();
  private boolean isLoadFinished;

  TableLoaderTest() {
    ClusterConfig config =
        new ClusterConfig(
            "test",
            job,
            1,
            0,
            List.of("default"),
            Settings.DEFAULTS,
            null,
            Scenario.createNodes(2, 1, 1));
    SplittableRandom random = new SplittableRandom(1);
    process =
        new SimulatedProcess(
            "sink-0", scheduler, random, new RecordingNetwork(), new SimulatedDisk(random, 0));
    process.startPolling(() -> Duration.ofMillis(1).toNanos());
    MetadataReplica replica = new MetadataReplica(process, config, new FakeRecordLog());
    holder = new TableHolder(process, replica, new FakeRecordLog(), 0, _ -> true);
    loader = new TableLoader(process, holder);
    cache = holder.getCache();
  }

  @Test
  void appliesTheFetchedChangesToTheCachedBase() {
    startLoad();
    finishLoad();

    assertThat(cache.findTable(response.getId())).isNotNull();
  }

  /** The base would retain every version that the update chain computes during the fetch. */
  @Test
  void retainsNoEvictedBaseDuringTheFetch() {
    WeakReference<WeightTable> base = startLoad();
    WeightTable unrelated = getTable(computeUpdate(learner.createInitialModel(), 3));
    cache.recordLatest(unrelated);
    cache.evictTables(unrelated.getReference(), 0);
    System.gc();

    assertThat(base.get()).isNull();
    finishLoad();
    assertThat(cache.findTable(response.getId())).isNull();
  }

  /** Returns the base of the requested changes. */
  private WeakReference<WeightTable> startLoad() {
    Model baseModel = computeUpdate(learner.createInitialModel(), 1);
    WeightTable base = getTable(baseModel);
    WeightTable target = getTable(computeUpdate(baseModel, 2));
    TableReference reference = target.getReference();
    ByteString changes =
        ByteString.copyFrom(Objects.requireNonNull(target.encodeChangesSince(base)));
    response =
        TableParts.createPart(reference.id(), changes, 0, changes.size())
            .setBaseId(base.getReference().id())
            .build();
    cache.recordLatest(base);
    loader.loadVersion(reference, PEER_ID, () -> isLoadFinished = true);
    scheduler.runFor(Duration.ofMillis(100));
    assertThat(isLoadFinished).isFalse();
    return new WeakReference<>(base);
  }

  private void finishLoad() {
    holder.handlePart(PEER_ID, response);
    holder.poll(process.getNanoTime());
    scheduler.runFor(Duration.ofSeconds(1));
    assertThat(isLoadFinished).isTrue();
  }

  private Model computeUpdate(Model model, int customer) {
    return learner.updateModel(
        model, encodeValue(customer), encodeValue(1), ByteBuffer.allocate(0));
  }

  private static WeightTable getTable(Model model) {
    return model.getHashedWeights().getTable();
  }

  private static ByteBuffer encodeValue(double value) {
    return LittleEndian.allocateBytes(Double.BYTES).putDouble(0, value);
  }
}

package io.ecstream.server.tables;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.WeightTable;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TableCacheTest {
  /** The arrays of one table take 16 MiB, which is half of the cache's limit. */
  private static final int HASH_BITS = 20;

  private final Learner learner =
      new Learner(
          Job.withDefaults(List.of(Feature.createHashed("customer", 0)))
              .withHashing(new HashSettings(List.of(), HASH_BITS)));
  private final TableCache cache = new TableCache();

  @Test
  void repeatedRollbacksDoNotRetainTheArraysOfEveryBranch() {
    Model target = trainCustomer(learner.createInitialModel(), 1);
    List<Model> branches = new ArrayList<>();
    for (int customer = 2; customer < 8; customer++) {
      advanceCheckpoint(target);
      branches.add(trainCustomer(target, customer));
    }
    assertThat(branches.stream().filter(this::isCached)).hasSizeLessThanOrEqualTo(2);
    assertThat(isCached(branches.getLast())).isTrue();
  }

  @Test
  void repeatedResetsDoNotRetainTheArraysOfEveryTable() {
    List<Model> models = new ArrayList<>();
    for (int customer = 1; customer < 7; customer++) {
      models.add(trainCustomer(learner.createInitialModel(), customer));
    }
    assertThat(models.stream().filter(this::isCached)).hasSizeLessThanOrEqualTo(2);
    assertThat(isCached(models.getLast())).isTrue();
  }

  @Test
  void keepsTheEarlierVersionsThatShareTheArraysOfTheLatest() {
    List<Model> models = new ArrayList<>(List.of(trainCustomer(learner.createInitialModel(), 1)));
    for (int customer = 2; customer < 100; customer++) {
      models.add(trainCustomer(models.getLast(), customer));
    }
    assertThat(models).allMatch(this::isCached);
  }

  @Test
  void refusedImportsDoNotAccumulateWhileTheCheckpointKeepsItsTable() {
    Model frozen = trainCustomer(learner.createInitialModel(), 1);
    List<Model> imports = new ArrayList<>();
    for (int customer = 2; customer < 8; customer++) {
      imports.add(computeUpdate(learner.createInitialModel(), customer).detachTable());
      cache.addImport(imports.getLast().getHashedWeights().getTable());
      advanceCheckpoint(frozen);
    }
    assertThat(imports.stream().filter(this::isCached)).containsExactly(imports.getLast());
    assertThat(isCached(frozen)).isTrue();
  }

  @Test
  void refusedImportOfTheCheckpointsTableReleasesNoLaterVersion() {
    Model checkpoint = trainCustomer(learner.createInitialModel(), 1);
    Model later = computeUpdate(checkpoint, 2);
    cache.recordLatest(later.getHashedWeights().getTable());

    for (Model imported : List.of(checkpoint, computeUpdate(checkpoint, 3), checkpoint)) {
      cache.addImport(imported.detachTable().getHashedWeights().getTable());
      cache.evictTables(checkpoint.getHashedWeights().getReference(), 0);
    }

    assertThat(isCached(later)).isTrue();
  }

  @Test
  void keepsTheVersionsInFlightWhileTheCheckpointHasNoTable() {
    List<Model> models = computeUnrelatedModels();
    recordChain(models, 1);

    cache.evictTables(null, 0);

    assertThat(models).allMatch(this::isCached);
  }

  @Test
  void keepsTheVersionsInFlightBeforeARollbackToTheCheckpointsTable() {
    Model checkpoint = trainCustomer(learner.createInitialModel(), 1);
    List<Model> models = computeUnrelatedModels();
    recordChain(models, 1);
    recordChain(List.of(checkpoint), 1 + models.size());

    cache.evictTables(checkpoint.getHashedWeights().getReference(), 0);

    assertThat(models).allMatch(this::isCached);
  }

  @Test
  void evictsTheVersionsBeforeACheckpointWithoutTable() {
    List<Model> models = computeUnrelatedModels();
    recordChain(models, 1);

    cache.evictTables(null, 1 + models.size());

    assertThat(models.stream().filter(this::isCached)).hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void evictsTheVersionsFromWhichTheChainHasReturned() {
    List<Model> models = computeUnrelatedModels();
    recordChain(models, 100);
    cache.setChainBatch(50);

    cache.evictTables(null, 50);

    assertThat(models.stream().filter(this::isCached)).hasSizeLessThanOrEqualTo(2);
  }

  /** Each has arrays of its own, so together they exceed the cache's limit. */
  private List<Model> computeUnrelatedModels() {
    return IntStream.range(2, 7)
        .mapToObj(customer -> computeUpdate(learner.createInitialModel(), customer))
        .toList();
  }

  private void recordChain(List<Model> models, long firstBatch) {
    for (int index = 0; index < models.size(); index++) {
      cache.setChainBatch(firstBatch + index);
      cache.recordLatest(models.get(index).getHashedWeights().getTable());
    }
  }

  private Model computeUpdate(Model model, int customer) {
    return learner.updateModel(
        model, encodeValue(customer), encodeValue(1), ByteBuffer.allocate(0));
  }

  private Model trainCustomer(Model model, int customer) {
    Model next = computeUpdate(model, customer);
    advanceCheckpoint(next);
    return next;
  }

  private void advanceCheckpoint(Model model) {
    WeightTable table = model.getHashedWeights().getTable();
    cache.recordLatest(table);
    cache.evictTables(table.getReference(), 0);
  }

  private boolean isCached(Model model) {
    return cache.findTable(model.getHashedWeights().getReference().id()) != null;
  }

  private static ByteBuffer encodeValue(double value) {
    return LittleEndian.allocateBytes(Double.BYTES).putDouble(0, value);
  }
}

package io.ecstream.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Model;
import io.ecstream.server.wire.OrderedBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchMemoryTest {
  @Test
  void anImportCountsTheArraysOfItsTable() {
    Job job = Job.withDefaults(List.of(Feature.createHashed("customer", 0)));
    JobCatalog jobs = new JobCatalog(job, MetadataState::new);
    double[] weights = new double[1 << job.hashing().bits()];
    weights[3] = 1;
    Model model =
        jobs.getLearner(0).importModel(0, new double[2], weights, new double[0], new double[0]);
    OrderedBatch entry =
        OrderedBatch.newBuilder().setRestoredModel(ByteString.copyFrom(model.toBytes())).build();

    assertThat(new BatchMemory(jobs, 2).computeWindowBytes(entry, 0))
        .isGreaterThanOrEqualTo(model.getHashedWeights().getTable().boundArrayBytes());
  }
}

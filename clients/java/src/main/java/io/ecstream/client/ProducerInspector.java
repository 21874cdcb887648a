package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.GetJobRequest;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import java.util.ArrayList;
import java.util.List;

/** Reads the state of producer ids without creating them or fencing an instance. Thread-safe. */
public final class ProducerInspector implements AutoCloseable {
  /** What {@code producerId} has committed; sequence 0 and an empty cursor if it is unused. */
  public record CommittedState(String producerId, long committedSequence, ByteString cursor) {}

  private final NodeChannels channels;
  private final UnaryCaller caller;

  public ProducerInspector(ClientConfig config) {
    this.channels = new NodeChannels("source", config.sourceAddresses(), config);
    this.caller = new UnaryCaller(channels, config.timeout(), 0);
    SourceWatcher.startWatching(channels);
  }

  public JobDescription fetchLatestJob() throws InterruptedException {
    return caller.callMethod(
        IngestGrpc.getGetJobMethod(), GetJobRequest.newBuilder().setIsLatest(true).build());
  }

  /** Returns the last job of each list of column names that the cluster has had, oldest first. */
  public List<JobDescription> fetchJobs() throws InterruptedException {
    List<JobDescription> jobs = new ArrayList<>(List.of(fetchLatestJob()));
    while (jobs.get(0).getFeaturesEpoch() > 0) {
      GetJobRequest request =
          GetJobRequest.newBuilder().setJobEpoch(jobs.get(0).getFeaturesEpoch() - 1).build();
      jobs.add(0, caller.callMethod(IngestGrpc.getGetJobMethod(), request));
    }
    return jobs;
  }

  /**
   * A running instance can commit more afterwards, so resume only from an open {@link Producer}.
   */
  public CommittedState fetchState(String producerId) throws InterruptedException {
    OpenProducerResponse response =
        caller.callMethod(
            IngestGrpc.getOpenProducerMethod(),
            OpenProducerRequest.newBuilder()
                .setProducerId(producerId)
                .setOwnerToken(UnaryCaller.createToken())
                .setExpectedEpoch(ProducerOwner.UNREACHABLE_EPOCH)
                .build());
    return new CommittedState(producerId, response.getCommittedSequence(), response.getCursor());
  }

  @Override
  public void close() {
    channels.close();
  }
}

package io.ecstream.server.source;

import io.ecstream.protocol.v1.GetJobRequest;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Responder;
import io.grpc.Status;

/** Answers GetJob calls, on the role thread. */
public final class JobDescriber {
  private final MetadataReplica replica;

  JobDescriber(MetadataReplica replica) {
    this.replica = replica;
  }

  public void describeJob(GetJobRequest request, Responder<JobDescription> responder) {
    if (!request.getIsLatest()
        && replica.isDefinitionVerified()
        && replica.getJobs().isCommitted(request.getJobEpoch())) {
      answerRequest(request, responder);
    } else {
      replica.readCurrentState(responder::fail, _ -> answerRequest(request, responder));
    }
  }

  private void answerRequest(GetJobRequest request, Responder<JobDescription> responder) {
    JobCatalog jobs = replica.getJobs();
    long epoch = request.getIsLatest() ? jobs.getLatestEpoch() : request.getJobEpoch();
    if (!jobs.isCommitted(epoch)) {
      responder.fail(
          Status.NOT_FOUND.withDescription(
              "job_epoch is %s, but the latest job has epoch %d"
                  .formatted(Long.toUnsignedString(epoch), jobs.getLatestEpoch())));
      return;
    }
    long featuresEpoch = jobs.getFeaturesEpoch(epoch);
    long keptEpoch = jobs.findLearner(epoch) == null ? featuresEpoch : epoch;
    responder.respond(
        jobs.describeJob(keptEpoch).toBuilder()
            .setJobEpoch(keptEpoch)
            .setFeaturesEpoch(featuresEpoch)
            .build());
  }
}

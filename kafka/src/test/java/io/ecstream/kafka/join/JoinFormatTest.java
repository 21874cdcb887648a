package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.kafka.format.EventFormat;
import io.ecstream.protocol.v1.JobDescription;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The join's records follow the job, so that an import accepts them unchanged. */
class JoinFormatTest extends TopologyFixture {
  @Test
  void keepsAFeatureNamedServedPrediction() {
    format =
        createFormat(
            JOB.toBuilder()
                .setFeatures(0, JOB.getFeatures(0).toBuilder().setName("served_prediction"))
                .build());
    startJoin(1, false);
    sendRecord("events", "a", "{'parcel':'p','served_prediction':0.9}");
    sendResult("a", "p", 0.1);
    sendLabel("p", 1);

    assertThat(readOutput()).containsExactly("a {'parcel':'p','served_prediction':0.9,'late':1}");
  }

  @Test
  void writesAnEventWithoutFeaturesOnlyOnRequest() {
    startJoin(1, false);
    for (String id : List.of("refused", "allowed")) {
      format = new EventFormat(format.names(), false, id.equals("allowed"));
      sendRecord("events", "a", "{'parcel':'%s','x':null}".formatted(id));
      sendResult("a", id, 0.1);
      sendLabel(id, 1);
      passBarrier();
    }

    assertThat(readOutput())
        .containsExactly("a {'parcel':'allowed','x':null,'late':1,'served_prediction':0.1}");
    assertThat(readNonzeroCounters()).containsEntry(JoinCounter.FEATURELESS_EVENTS, 1L);
  }

  @Test
  void dropsAnEventWhoseOnlyFeatureValueIsItsStream() {
    var stream =
        JobDescription.Feature.newBuilder()
            .setName("depot=a")
            .setColumn("depot")
            .setCategory("a")
            .setScale(1);
    format = createFormat(JOB.toBuilder().addFeatures(stream).build());
    startJoin(1, false);
    sendRecord("events", "a", "{'parcel':'p','x':null}");
    sendResult("a", "p", 0.1);
    sendLabel("p", 1);

    assertThat(readOutput()).isEmpty();
    assertThat(readNonzeroCounters()).containsEntry(JoinCounter.FEATURELESS_EVENTS, 1L);
  }

  @Test
  void reportsAWaitingEventThatAJobUpdateHasMadeInvalid() {
    startJoin(1, true);
    sendRecord("events", "a", "{'parcel':'p','x':1,'y':'text'}");
    sendResult("a", "p", 0.1);
    var added = JobDescription.Feature.newBuilder().setName("y").setScale(1);
    format = createFormat(JOB, JOB.toBuilder().addFeatures(added).build());
    sendLabel("p", 1);

    assertThat(readOutput()).isEmpty();
    assertThat(readDeadLetters()).hasSize(1);
    assertThat(skippedRecords).singleElement().asString().contains("current job", "'y'");
  }

  @Test
  void followsRenamedColumns() {
    startJoin(1, false);
    format = createFormat(JOB, JOB.toBuilder().setStreamColumn("hub").setLabelColumn("y").build());
    sendRecord("events", "key", "{'parcel':'p','hub':'a','x':1}");
    sendResult("a", "p", 0.1);
    sendRecord("labels", null, "{'parcel':'p','y':1}");

    assertThat(readOutput())
        .containsExactly("a {'parcel':'p','hub':'a','x':1,'y':1,'served_prediction':0.1}");
  }

  @Test
  void omitsAnObjectThatHasAnEarlierNameOfTheLabel() {
    startJoin(1, false);
    sendRecord("events", "a", "{'parcel':'p','label':{'carrier':['DHL']},'late':null,'x':1}");
    sendResult("a", "p", 0.1);
    sendLabel("p", 1);

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 1, 1, 0.1));
  }
}

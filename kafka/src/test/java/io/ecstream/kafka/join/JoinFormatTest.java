package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.StringValue;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.kafka.format.LabelKey;
import java.nio.ByteBuffer;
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
    }

    assertThat(readOutput())
        .containsExactly("a {'parcel':'allowed','x':null,'late':1,'served_prediction':0.1}");
    assertThat(readNonzeroCounters()).containsEntry(JoinCounter.FEATURELESS_EVENTS, 1L);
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
  void takesNoBinaryKeyForAStream() {
    startJoin(1, false);
    for (int id : List.of(20_000_001, 0x41424344)) {
      assertThat(LabelKey.decodeStream(ByteBuffer.allocate(4).putInt(id).array(), "" + id))
          .isNull();
    }
    long id = 0x4142434445464748L;
    assertThat(LabelKey.decodeStream(ByteBuffer.allocate(8).putLong(id).array(), "" + id)).isNull();
    assertThat(LabelKey.decodeStream(new byte[] {1, '1', '-', 1}, "17")).isNull();
    assertThat(LabelKey.decodeStream(new byte[] {'k', 'i', 'e', 'l'}, "17")).isEqualTo("kiel");
  }

  @Test
  void takesNoProtobufKeyForAStream() {
    startJoin(1, false);
    for (String id :
        List.of("parcel-00001", "1Z99900001", "123e4567-e89b-12d3-a456-426614174000")) {
      assertThat(LabelKey.decodeStream(StringValue.of(id).toByteArray(), id)).as(id).isNull();
    }
  }

  @Test
  void omitsAnObjectThatHasAnEarlierNameOfTheLabel() {
    startJoin(1, false);
    sendRecord("events", "a", "{'parcel':'p','label':{'carrier':['DHL']},'late':null,'x':1}");
    sendResult("a", "p", 0.1);
    sendLabel("p", 1);

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 1, 1, 0.1));
  }

  @Test
  void takesAKeyWithAControlCharacterAsSeparatorForAStream() {
    startJoin(1, false);
    String north = "kiel\037north";
    String south = "kiel\001south";
    sendEvent(north, "p", 1);
    sendEvent(south, "p", 2);
    sendResult("kiel\\u001fnorth", "p", 0.1);
    sendResult("kiel\\u0001south", "p", 0.2);
    sendRecord("labels", north, "{'parcel':'p','late':0}");
    sendRecord("labels", south, "{'parcel':'p','late':1}");

    assertThat(readOutput())
        .containsExactly(formatOutput(north, "p", 1, 0, 0.1), formatOutput(south, "p", 2, 1, 0.2));
  }
}

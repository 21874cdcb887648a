package io.ecstream.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobFingerprintTest {
  /** Existing clusters have stored digests of this encoding, so the expected text is final. */
  @Test
  void digestsTheDocumentedEncoding() {
    Job job =
        new Job(
            List.of(new Feature("km", 1, 2), new Feature("\u00e9", -0.0, 4)),
            List.of(0.5, -1.0),
            8,
            Loss.SQUARED,
            new OptimizerSettings(OptimizerSettings.Type.FTRL, 0.25, 16, 32, 64),
            128);
    String expectedEncoding =
        """
        name=6b6d
        offset=3ff0000000000000
        scale=4000000000000000
        weight=3fe0000000000000
        name=c3a9
        offset=8000000000000000
        scale=4010000000000000
        weight=bff0000000000000
        intercept=4020000000000000
        loss=squared
        type=ftrl
        learning_rate=3fd0000000000000
        l1=4030000000000000
        l2=4040000000000000
        gradient_clip=4050000000000000
        max_events=128
        """;
    assertThat(job.computeFingerprint())
        .isEqualTo(UUID.nameUUIDFromBytes(expectedEncoding.getBytes(UTF_8)).toString());
    String challengerEncoding =
        """
        challenger=61
        type=sgd
        learning_rate=3f2a36e2eb1c432d
        l1=0000000000000000
        l2=0000000000000000
        gradient_clip=4059000000000000
        """;
    assertThat(
            job.withChallengers(List.of(new Challenger("a", OptimizerSettings.DEFAULTS)))
                .computeFingerprint())
        .isEqualTo(
            UUID.nameUUIDFromBytes((expectedEncoding + challengerEncoding).getBytes(UTF_8))
                .toString());
  }

  @ParameterizedTest
  @CsvSource({"LOOSE, ''", "EXACT, 'match=exact\n'"})
  void encodesTheMatchOfACategoryOnlyIfItIsExact(CategoryMatch match, String matchLine) {
    String expectedEncoding =
        """
        name=613d62
        offset=0000000000000000
        scale=3ff0000000000000
        weight=0000000000000000
        category=62
        %sintercept=0000000000000000
        loss=logistic
        type=sgd
        learning_rate=3f2a36e2eb1c432d
        l1=0000000000000000
        l2=0000000000000000
        gradient_clip=4059000000000000
        max_events=500
        """
            .formatted(matchLine);

    assertThat(
            Job.withDefaults(List.of(Feature.createIndicator("a", "b", match)))
                .computeFingerprint())
        .isEqualTo(UUID.nameUUIDFromBytes(expectedEncoding.getBytes(UTF_8)).toString());
  }

  @Test
  void coversEveryComponentOfAJob() {
    assertThat(
            Stream.of(
                    Job.class,
                    Feature.class,
                    OptimizerSettings.class,
                    HashSettings.class,
                    Challenger.class)
                .flatMap(type -> Stream.of(type.getRecordComponents()))
                .map(RecordComponent::getName))
        .as("the record components; add a new one to JobFingerprint as its class comment describes")
        // The names of the input columns affect no result, so they are not in the fingerprint.
        .filteredOn(name -> !name.equals("columns"))
        .hasSize(25);
  }
}

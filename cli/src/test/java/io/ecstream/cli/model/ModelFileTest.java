package io.ecstream.cli.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.ExportModelResponse;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModelFileTest {
  private static final Job JOB =
      Job.withDefaults(List.of(new Feature("x", 0.1, 3), new Feature("y", 0, 1)));
  private static final String REORDERED_MODEL =
      """
      {"loss": "logistic", "features": [{"name": "y"}, {"name": "x", "offset": 0.1, "scale": 3}],
       "weights": [20, 10], "intercept": -1}
      """;

  @TempDir Path directory;

  @Test
  void roundTripsEveryBit() throws IOException {
    ExportModelResponse model =
        ExportModelResponse.newBuilder()
            .setCoefficients(
                Coefficients.newBuilder()
                    .addWeights(1.0 / 3)
                    .addWeights(-0.0)
                    .setIntercept(Double.MIN_VALUE))
            .build();

    assertThat(readModel(ModelFile.formatModel(JOB, model)))
        .containsExactly(1.0 / 3, -0.0, Double.MIN_VALUE);
  }

  @Test
  void matchesWeightsByFeatureName() throws IOException {
    assertThat(readModel(REORDERED_MODEL)).containsExactly(10, 20, -1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "scale": 3 | "scale": 4 | has offset 0.1 and scale 4.0
          logistic | squared | loss is "squared"
          "y" | "z" | lacks the job's feature
          "y" | "x" | twice
          [20, 10] | [20] | 2 features and 1 weights
          [20, 10] | [20, "10"] | weights[1] is "10"
          [20, 10] | [20, 1e999] | the weight of feature
          [20, 10] | [20, NaN] | the weight of feature
          -1} | -Infinity} | the intercept is -Infinity
          "intercept" | "bias" | unknown key
          -1} | -1 | invalid JSON
          """)
  void refusesAModelThatDoesNotFit(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(() -> readModel(REORDERED_MODEL.replace(original, replacement)))
        .hasMessageContainingAll("model.json", expectedMessage);
  }

  private double[] readModel(String content) throws IOException {
    return ModelFile.readModel(Files.writeString(directory.resolve("model.json"), content), JOB)
        .model()
        .getCoefficients();
  }
}

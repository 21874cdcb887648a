package io.ecstream.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.core.model.Challenger;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.LabelValues;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobFileTest {
  @TempDir Path directory;

  @Test
  void recordsColumnNamesOutsideTheFingerprint() throws IOException {
    Job plain = readJob("features: [{name: x}]");
    Job job = readJob("features: [{name: x}]\ncolumns: {event_id: 'No', label: Late}");
    assertThat(job.columns()).isEqualTo(new InputColumns("stream", "No", "Late"));
    assertThat(readJob(JobFile.format(job))).isEqualTo(job);
    assertThat(JobDescriptions.getColumns(JobDescriptions.describeJob(job)))
        .isEqualTo(job.columns());
    assertThat(job.computeFingerprint()).isEqualTo(plain.computeFingerprint());
    assertThat(JobFile.format(plain)).doesNotContain("columns");
  }

  @Test
  void aChallengerInheritsTheOmittedKeysOfAnOptimizerOfItsType() throws IOException {
    String text = "features: [{name: x}]\noptimizer: {type: ftrl, learning_rate: 0.5, l1: 2}\n";
    Job job =
        readJob(
            text
                + "challengers: [{name: a, optimizer: {learning_rate: 1}}, {name: b, optimizer: {type: sgd}}]");
    OptimizerSettings inherited = new OptimizerSettings(OptimizerSettings.Type.FTRL, 1, 2, 0, 100);
    assertThat(job.challengers())
        .containsExactly(
            new Challenger("a", inherited), new Challenger("b", OptimizerSettings.DEFAULTS));
    assertThat(readJob(JobFile.format(job))).isEqualTo(job);
    assertThat(job.computeFingerprint()).isNotEqualTo(readJob(text).computeFingerprint());
    assertThat(job.promoteChallenger("a").optimizer()).isEqualTo(inherited);
    assertThat(job.promoteChallenger("a").challengers())
        .containsExactly(job.challengers().getLast());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{name: served, optimizer: {}} | name 'served' is invalid",
        "{name: a b, optimizer: {}} | name 'a b' is invalid",
        "{name: a} | optimizer",
        "{name: a, optimizer: {}}, {name: a, optimizer: {l2: 1}} | name 'a' is a duplicate",
        "{name: a, optimizer: {type: ftrl, l1: 1}} | challenger 'a': optimizer.l1",
        "{name: a, optimizer: {learning_rate: 1, l2: 1}} | challenger 'a': optimizer.learning_rate *",
        "{name: a, optimizer: {}}, {name: b, optimizer: {}}, {name: c, optimizer: {}}, {name: d, optimizer: {}}, {name: e, optimizer: {}} | at most 4"
      })
  void refusesInvalidChallengers(String entries, String message) {
    assertThatThrownBy(
            () -> readJob("features: [{name: x, hashed: true}]\nchallengers: [" + entries + "]"))
        .hasMessageContaining(message);
  }

  @Test
  void recordsTheLabelValues() throws IOException {
    Job job = readJob("features: [{name: x}]\ncolumns: {negative_label: No, positive_label: 2}");
    assertThat(job.columns().labelValues()).isEqualTo(new LabelValues("No", "2"));
    assertThat(readJob(JobFile.format(job))).isEqualTo(job);
    assertThat(JobDescriptions.getColumns(JobDescriptions.describeJob(job)))
        .isEqualTo(job.columns());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "columns: {positive_label: a}|negative_label",
        "columns: {negative_label: 2.0, positive_label: 2}|two different values",
        "columns: {negative_label: a, positive_label: b}, loss: squared|logistic loss"
      })
  void refusesInvalidLabelValues(String entries, String expectedMessage) {
    assertThatThrownBy(() -> readJob("{features: [{name: x}], " + entries + "}"))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void expandsCategoriesAndPrintsThemBack() throws IOException {
    Job job = readJob("features: [{name: land, categories: [NO, 007, 'a, b', null]}, {name: x}]");
    assertThat(job.getFeatureNames())
        .containsExactly("land=NO", "land=007", "land=a, b", "land=null", "x");
    assertThat(JobFile.format(job)).contains("categories: ['NO', '007', 'a, b', 'null']");
    assertThat(readJob(JobFile.format(job))).isEqualTo(job);
    assertThat(JobDescriptions.listFeatures(JobDescriptions.describeJob(job)))
        .isEqualTo(job.features());
  }

  @Test
  void recordsExactMatching() throws IOException {
    Job job = readJob("features: [{name: id, match: exact, categories: [00123, 0123, ab, AB]}]");

    assertThat(job.getFeatureNames()).containsExactly("id=00123", "id=0123", "id=ab", "id=AB");
    assertThat(readJob(JobFile.format(job))).isEqualTo(job);
    assertThat(JobDescriptions.listFeatures(JobDescriptions.describeJob(job)))
        .isEqualTo(job.features());
    assertThat(
            readJob("features: [{name: id, categories: [a]}]")
                .hasSameInputs(readJob("features: [{name: id, match: exact, categories: [a]}]")))
        .isFalse();
  }

  @Test
  void distinguishesACategoryFromANumericColumnOfItsName() throws IOException {
    Job categorical = readJob("features: [{name: a, categories: [b]}]");
    Job numeric = readJob("features: [{name: a=b}]");
    assertThat(categorical.computeFingerprint()).isNotEqualTo(numeric.computeFingerprint());
    assertThat(categorical.hasSameInputs(numeric)).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "{name: a, match: exact}|match applies to categories",
        "{name: a, categories: [00123, 0123]}|set match: exact",
        "{name: a, categories: [ab, AB]}|set match: exact",
        "{name: a, match: exact, categories: [7, 7.0]}|is a duplicate",
        "{name: a, match: exact, categories: [B]}, {name: a=B}|is a duplicate",
        "{name: a, categories: []}|the list is empty",
        "{name: a, categories: b}|expected a list",
        "{name: a, categories: [' ']}|is blank",
        "{name: a, categories: [b], scale: 2}|not scaled",
        "{name: a, categories: [b, B]}|name 'a=B' is a duplicate",
        "{name: a, categories: [7, 07]}|category '07' of 'a' is a duplicate",
        "{name: a, categories: [b]}, {name: A}|name 'A' is a duplicate",
        "{name: Label, categories: [b]}|name 'Label' is reserved",
        "{name: late, categories: [b]}|name 'late' is blank or used twice"
      })
  void refusesInvalidCategories(String entries, String expectedMessage) {
    assertThatThrownBy(() -> readJob("{columns: {label: late}, features: [" + entries + "]}"))
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesALabelColumnThatIsAFeature() {
    assertThatThrownBy(() -> readJob("features: [{name: late}]\ncolumns: {label: Late}"))
        .hasMessageContaining("columns: the name 'Late'");
  }

  @Test
  void appliesDefaultsToEverythingButFeatures() throws IOException {
    assertThat(readJob("features: [{name: distance}]"))
        .isEqualTo(Job.withDefaults(List.of(new Feature("distance", 0, 1))));
  }

  @Test
  void defaultsTheLearningRateByOptimizer() throws IOException {
    for (String type : List.of("adagrad", "ftrl")) {
      Job job = readJob("{features: [{name: x}], optimizer: {type: " + type + "}}");
      assertThat(job.optimizer().learningRate()).isEqualTo(0.1);
    }
  }

  @Test
  void readsEveryKey() throws IOException {
    Job job =
        readJob(
            """
            features:
              - {name: distance_km, offset: 815.4, scale: 879}
            loss: squared
            initial_model: {intercept: -1.2, weights: [0.3]}
            optimizer: {type: ftrl, learning_rate: 1e-3, l1: 0.5, l2: 0.25, gradient_clip: 10}
            batch: {max_events: 64}
            """);

    assertThat(job)
        .isEqualTo(
            new Job(
                List.of(new Feature("distance_km", 815.4, 879)),
                List.of(0.3),
                -1.2,
                Loss.SQUARED,
                new OptimizerSettings(OptimizerSettings.Type.FTRL, 1e-3, 0.5, 0.25, 10),
                64));
  }

  @Test
  void readsJsonWithByteOrderMark() throws IOException {
    assertThat(readJob("\uFEFF{\"features\":[{\"name\":\"a\",\"scale\":2E3}]}").features())
        .containsExactly(new Feature("a", 0, 2000));
  }

  @Test
  void readsJsonIndentedWithTabs() throws IOException {
    assertThat(readJob("{\n\t\"features\": [\n\t\t{\"name\": \"a\"}\n\t]\n}\n").features())
        .containsExactly(new Feature("a", 0, 1));
  }

  @Test
  void roundTripsEveryBitAndAmbiguousNames() throws IOException {
    List<Feature> features = new ArrayList<>();
    for (String name : List.of("no", "1e3", "null", "a: b", "x #y", "größe", "[1]", "it's", "~")) {
      features.add(new Feature(name, -0.0, Double.MIN_VALUE));
    }
    Random random = new Random(1);
    while (features.size() < 1000) {
      double value = Double.longBitsToDouble(random.nextLong());
      if (Double.isFinite(value)) {
        features.add(new Feature("f" + features.size(), value, value));
      }
    }
    List<Double> weights = random.doubles(features.size()).boxed().toList();
    Job job = new Job(features, weights, -0.0, Loss.LOGISTIC, OptimizerSettings.DEFAULTS, 500);

    assertThat(readJob(JobFile.format(job))).isEqualTo(job);
  }

  @Test
  void formatsNamesWithControlCharactersAndLineBreaks() {
    for (int codePoint : new int[] {0, '\t', '\n', '\r', 0x7F, 0x85, 0x2028, 0x2029, 0xFEFF}) {
      String character = Character.toString(codePoint);
      for (String name : List.of("a" + character, "a" + character + "b", character + " a")) {
        Job job = Job.withDefaults(List.of(new Feature(name, 0, 1)));
        assertThat(JobFile.parseText(JobFile.format(job))).isEqualTo(job);
      }
    }
  }

  @Test
  void formatsScalarsSoThatYaml11ParsersResolveTheirTypes() {
    String text = JobFile.format(Job.withDefaults(List.of(new Feature("no", 1e-7, 1e10))));

    assertThat(text).contains("{name: 'no', offset: 1.0e-7, scale: 1.0e+10}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          optimiser: {}                  | line 2: unknown key 'optimiser'; expected one of features,
          optimizer: {rate: 1}           | line 2: optimizer: unknown key 'rate'
          optimizer: {type: adam}        | line 2: optimizer.type: expected one of sgd, adagrad, ftrl
          optimizer: {l2: .nan}          | line 2: optimizer.l2: expected a finite number
          optimizer: {l2: 1e999}         | line 2: optimizer.l2: 1e999 is outside the float64 range
          optimizer: {l2: 1f}            | found '1f'
          optimizer: {learning_rate: -1} | learning_rate
          initial_model: {weights: [1, 2]} | weights
          batch: {max_events: 1.5}       | line 2: batch.max_events: expected a 32-bit integer
          batch: 5                       | line 2: batch: expected a mapping
          features: []                   | line 2: duplicate key 'features'
          loss: ]                        | line 2: invalid YAML
          """)
  void namesTheKeyAndLineOfAnError(String secondLine, String expectedMessage) {
    assertThatThrownBy(() -> readJob("features: [{name: a}]\n" + secondLine))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("job.yaml")
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void refusesZeroScaleAtItsLine() {
    assertThatThrownBy(() -> readJob("features:\n- {name: a}\n- {name: b, scale: 0}"))
        .hasMessageContaining("line 3: features[1]")
        .hasMessageContaining("scale");
  }

  @Test
  void refusesMissingAndEmptyFiles() {
    assertThatThrownBy(() -> JobFile.read(directory.resolve("absent.yaml")))
        .hasMessageEndingWith("absent.yaml: no such file or directory");
    assertThatThrownBy(() -> readJob("")).hasMessageEndingWith("the file is empty");
    assertThatThrownBy(() -> readJob("loss: squared"))
        .hasMessageContaining("missing key 'features'");
  }

  private Job readJob(String text) throws IOException {
    return JobFile.read(Files.writeString(directory.resolve("job.yaml"), text));
  }
}

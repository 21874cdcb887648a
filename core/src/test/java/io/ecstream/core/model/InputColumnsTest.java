package io.ecstream.core.model;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputColumnsTest {
  private static final InputColumns STANDARD = new InputColumns("stream", "event_id", "is late");

  @ParameterizedTest
  @CsvSource({"yes, no", "TRUE, other", "other, n", "other, -1", "1, 2"})
  void refusesAnUpdateThatSwapsAStandardSpelling(String negative, String positive) {
    InputColumns named = createColumns(negative, positive);

    assertThatThrownBy(() -> STANDARD.validateSuccessor(named)).hasMessageContaining("other class");
    assertThatThrownBy(() -> named.validateSuccessor(STANDARD)).hasMessageContaining("other class");
  }

  @ParameterizedTest
  @CsvSource({"no, yes", "punctual, late", "0, 2"})
  void acceptsAnUpdateThatKeepsEveryClass(String negative, String positive) {
    assertThatCode(() -> STANDARD.validateSuccessor(createColumns(negative, positive)))
        .doesNotThrowAnyException();
  }

  @Test
  void aReferenceRunAppliesAnUpdateThatSwappedTheClasses() {
    Job job = Job.withDefaults(List.of(new Feature("x", 0, 1))).withColumns(STANDARD);
    Job next = job.withColumns(createColumns("true", "false"));
    assertThatThrownBy(() -> job.validateSuccessor(next)).hasMessageContaining("other class");
    assertThatCode(() -> new ReferenceRun(job).updateJob(next)).doesNotThrowAnyException();
  }

  private static InputColumns createColumns(String negative, String positive) {
    return new InputColumns("stream", "event_id", "is_late", new LabelValues(negative, positive));
  }
}

package io.ecstream.cli.bench;

import static io.ecstream.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.cli.CommandResult;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class DemoCommandTest {
  @Test
  void printsTheDashboardAddressAndVerifiesEveryResult() {
    CommandResult result = runCommand("demo", "--rate", 200, "--duration", 3);
    assertThat(result.errors()).contains("Dashboard: http://127.0.0.1:", "fault: kill processor-");
    assertThat(result.output()).contains("1,800 results compared", " 0 wrong");
    // A source may refuse a request on a starved machine.
    assertThat(result.exitCode())
        .as(result.errors())
        .isEqualTo(result.output().contains(", 0 refused or missing") ? 0 : 1);
  }

  @Test
  void failsIfAnEventWasRefusedOrIsMissing() {
    DemoCommand.requireAllResults(Map.of("refused_count", 0L));
    assertThatThrownBy(() -> DemoCommand.requireAllResults(Map.of("refused_count", 7L)))
        .hasMessageStartingWith("7 events were refused or got no result in time");
  }
}

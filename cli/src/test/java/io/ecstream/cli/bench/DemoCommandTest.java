package io.ecstream.cli.bench;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.CommandResult;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class DemoCommandTest {
  @Test
  void printsTheDashboardAddressAndVerifiesEveryResult() {
    CommandResult result = runSuccessfully("demo", "--rate", 200, "--duration", 3);
    assertThat(result.errors()).contains("Dashboard: http://127.0.0.1:", "fault: kill processor-");
    assertThat(result.output()).contains("1,800 results compared", " 0 wrong");
  }
}

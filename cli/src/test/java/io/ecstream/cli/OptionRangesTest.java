package io.ecstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/** Only parses, so a command whose value is accepted by mistake allocates nothing. */
class OptionRangesTest {
  @Test
  void acceptsSpacesInAListOfNumbers() {
    ParseResult result =
        Main.createCommandLine().parseArgs("run", "events.csv", "--learning-rate", "0.01, 0.1");

    assertThat(result.subcommand().matchedOption("--learning-rate").<List<Double>>getValue())
        .containsExactly(0.01, 0.1);
  }

  @ParameterizedTest
  @CsvSource({
    "bench, --processors, 2147483640",
    "bench, --sources, 0",
    "bench, --sinks, 2147483646",
    "bench, --generators, 2147483647",
    "bench, --producers, 2147483647",
    "bench, --features, 2147483647",
    "bench, --warm-up, NaN",
    "bench, --fault-period, NaN",
    "chaos, --duration, NaN",
    "run events.csv, --processors, 2147483640",
    "cluster start cluster, --sources, 2147483647",
    "cluster init cluster, --first-port, 0",
    "cluster resize cluster, --processors, 2147483640",
    "cluster resize cluster, --first-port, 65536",
    "kafka join, --partitions, 2147483647",
    "model export, --at, -999999999-01-01T00:00Z",
    "model export, --at, +999999999-01-01T00:00Z"
  })
  void refusesAValueOutOfRangeWhileParsing(String command, String option, String value) {
    String[] arguments = (command + " " + option + "=" + value).split(" ", -1);

    assertThatThrownBy(() -> Main.createCommandLine().parseArgs(arguments))
        .isInstanceOf(ParameterException.class)
        .hasMessageContainingAll("Invalid value for option '" + option + "'", value);
  }
}

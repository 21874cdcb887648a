package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;

class ThreadOptionTest {
  @Mixin private ThreadOption threadOption;

  @Test
  void boundsTheThreadsOfTheJoin() {
    new CommandLine(this).parseArgs("--threads=2147483647");

    assertThat(threadOption.getJoinThreadCount())
        .isEqualTo(Math.max(64, Runtime.getRuntime().availableProcessors()));
  }
}

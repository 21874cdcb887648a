package io.ecstream.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopbackPlacementTest {
  @Test
  void avoidsTheEphemeralRangeOfTheHost() {
    assertThat(LoopbackPlacement.listBlocks("32768\t60999"))
        .startsWith(16_384)
        .noneMatch(port -> port >= 32_768 && port <= 60_999);
    assertThat(LoopbackPlacement.listBlocks("16384\t32767")).startsWith(32_768);
  }

  @Test
  void usesEphemeralPortsIfThereAreNoOthers() {
    assertThat(LoopbackPlacement.listBlocks("1024\t65535")).startsWith(16_384);
  }
}

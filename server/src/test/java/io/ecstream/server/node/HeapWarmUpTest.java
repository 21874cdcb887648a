package io.ecstream.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("process")
class HeapWarmUpTest {
  @Test
  void commitsTheWholeHeap() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-XX:-ZUncommit",
                "-Xms16m",
                "-Xmx256m",
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                HeapWarmUpTest.class.getName())
            .start();

    String uncommittedBytes = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).isZero();
    assertThat(Long.parseLong(uncommittedBytes.strip())).isLessThanOrEqualTo(8 << 20);
  }

  public static void main(String[] arguments) {
    HeapWarmUp.expandHeap();
    System.out.println(Runtime.getRuntime().maxMemory() - Runtime.getRuntime().totalMemory());
  }
}

package io.ecstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.UnknownOutcomeException;
import io.ecstream.launcher.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Java producers that run from before a backup until after its restore. */
@Tag("process")
class ProducerRestoreTest {
  private static final ByteString CURSOR = ByteString.copyFromUtf8("cursor");
  private static final Event EVENT = Event.createUnlabelled("s", 1, 1, 2);

  @RegisterExtension final SmallCluster small = new SmallCluster();

  @Test
  void onlyProducersWithDiscardedEventsFail(@TempDir Path backupDirectory) throws Exception {
    Path dataDirectory = small.getCluster().getConfigFile().resolveSibling("data");
    try (Producer fencedProducer = small.openProducer("fenced");
        Producer idleProducer = small.openProducer("idle")) {
      Producer cursorProducer = small.openProducer("cursor");
      Producer closingProducer = small.openProducer("closing");
      Producer replacedProducer = small.openProducer("replaced");
      fencedProducer.send(EVENT).get();
      Producer eventProducer = small.openProducer("events");
      idleProducer.send(EVENT).get();
      small.getCluster().stop();
      PathUtils.copyDirectory(dataDirectory, backupDirectory);
      startCluster();
      cursorProducer.send(EVENT).get();
      closingProducer.send(EVENT).get();
      replacedProducer.send(EVENT).get();
      eventProducer.send(EVENT).get();
      small.getCluster().stop();
      PathUtils.cleanDirectory(dataDirectory);
      PathUtils.copyDirectory(backupDirectory, dataDirectory);
      startCluster();

      assertThatThrownBy(() -> cursorProducer.commitCursor(CURSOR))
          .isInstanceOf(UnknownOutcomeException.class)
          .hasMessageContaining("restored from a backup");
      assertThat(cursorProducer.getCursor()).isEmpty();

      for (String producerId : List.of("fenced", "replaced")) {
        try (Producer successor = small.openProducer(producerId)) {
          successor.send(EVENT).get();
        }
      }
      for (Producer producer :
          List.of(cursorProducer, closingProducer, closingProducer, replacedProducer)) {
        assertThatThrownBy(producer::close)
            .isInstanceOf(UnknownOutcomeException.class)
            .hasMessageContaining("records only 0 of them");
      }

      var future = eventProducer.send(EVENT);
      assertThatThrownBy(() -> eventProducer.close(Duration.ofSeconds(30)))
          .isInstanceOf(UnknownOutcomeException.class)
          .hasMessageContaining("is at sequence 0, but 1 events were acknowledged");
      assertThat(future).isCompletedExceptionally();

      idleProducer.commitCursor(CURSOR);
      assertThat(idleProducer.send(EVENT).get()).isEqualTo(2);
    }
  }

  private void startCluster() throws Exception {
    small.getCluster().startStoppedNodes(_ -> {});
    small.getCluster().waitUntilServing(LocalCluster.SERVING_TIMEOUT, _ -> {});
  }
}

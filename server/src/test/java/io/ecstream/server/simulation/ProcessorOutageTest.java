package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.wire.NodeMessage.KindCase;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ProcessorOutageTest {
  /** A sink that blamed a holder for the outage would request its runs from the other one too. */
  @Test
  void eachRunIsDispatchedOnceAfterAPauseOfAllProcessors() {
    LoadedCluster run = new LoadedCluster(1);
    NodeFaults faults = new NodeFaults(run.cluster);
    List<Fault> pauses =
        run.cluster.getNodes(NodeRole.PROCESSOR).stream().map(faults::pauseNode).toList();
    run.measureInterval(Duration.ofMillis(500));
    pauses.forEach(pause -> pause.repair().run());
    run.measureInterval(Duration.ofMillis(50));
    var _ = run.cluster.network.takeSentKinds();

    LoadedCluster.Figures figures = run.measureInterval(Duration.ofMillis(100));

    assertThat(run.cluster.network.takeSentKinds()).doesNotContain(KindCase.DISPATCH_REQUEST);
    assertThat(figures.finalLagMillis()).isLessThan(50);
  }
}

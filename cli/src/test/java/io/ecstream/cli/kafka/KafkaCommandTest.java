package io.ecstream.cli.kafka;

import io.ecstream.cli.SmallCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the connector between a real broker and a real cluster, which all cases share. */
@Timeout(600)
class KafkaCommandTest {
  @RegisterExtension static final SmallCluster cluster = KafkaFixture.cluster;

  @BeforeAll
  static void startServers(@TempDir Path directory) throws Exception {
    KafkaFixture.startServers(directory);
  }

  @AfterAll
  static void stopServers() {
    KafkaFixture.stopServers();
  }

  @Nested
  class Import extends ImportCases {}

  @Nested
  class ImportLoss extends ImportLossCases {}

  @Nested
  class Categories extends CategoryCases {}

  @Nested
  class ImportOption extends ImportOptionCases {}

  @Nested
  class Sharing extends SharingCases {}

  @Nested
  class Move extends MoveCases {}

  @Nested
  class Export extends ExportCases {}

  @Nested
  class ExportSafety extends ExportSafetyCases {}

  @Nested
  class ExportSharing extends ExportSharingCases {}

  @Nested
  class ExportOwner extends ExportOwnerCases {}

  @Nested
  class LostMarker extends LostMarkerCases {}

  @Nested
  class ExpiredTransactionalId extends ExpiredTransactionalIdCases {}

  @Nested
  class BootstrapFailure extends BootstrapFailureCases {}

  @Nested
  class Join extends JoinCases {}

  @Nested
  class JoinInput extends JoinInputCases {}

  @Nested
  class JoinState extends JoinStateCases {}
}

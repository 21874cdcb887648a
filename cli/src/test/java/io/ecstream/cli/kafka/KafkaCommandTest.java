package io.ecstream.cli.kafka;

import org.junit.jupiter.api.Nested;

/** Runs the connector between a real broker and a real cluster. */
class KafkaCommandTest extends KafkaTestBase {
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
  class FailedTransaction extends FailedTransactionCases {}

  @Nested
  class ReadPermission extends ReadPermissionCases {}

  @Nested
  class Join extends JoinCases {}

  @Nested
  class JoinInput extends JoinInputCases {}

  @Nested
  class JoinState extends JoinStateCases {}
}

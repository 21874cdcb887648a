package io.ecstream.kafka;

import io.ecstream.kafka.sharing.ShardScheduler;

/** Observes an import or an export. Calls come from any thread and must not block. */
public interface ConnectorListener extends ShardScheduler.Listener {
  /** The destination has committed {@code recordCount} further records. */
  void onCommit(long recordCount);

  /** A request or a transaction has spent {@code elapsedNanos} in {@code stage}. */
  void onStageEnd(ConnectorStage stage, long elapsedNanos);

  /** Records were left out, as the options allow. {@code problem} identifies them. */
  void onSkip(String problem);

  /** An invalid record was left out, as the options allow. {@code problem} identifies it. */
  void onInvalidRecord(String problem);
}

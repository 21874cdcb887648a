package io.ecstream.kafka;

/** Observes an import or an export. Calls come from any thread and must not block. */
public interface ConnectorListener {
  /** The destination has committed {@code recordCount} further records. */
  void onCommit(long recordCount);

  /** Records were left out, as the options allow. {@code problem} identifies them. */
  void onSkip(String problem);

  /** The transfer continues, but {@code problem} delays or endangers it. */
  void onWarning(String problem);
}

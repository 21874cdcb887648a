package io.ecstream.kafka;

/** The consecutive stages of an import's request, and those of an export's transaction. */
public enum ConnectorStage {
  /** From the timestamp of a request's first record until the import has fetched it. */
  FETCH,
  /** Until the records are decoded, validated and packed. */
  DECODE,
  /** Until the job and the topic id are verified, and the earlier requests are sent. */
  CHECK,
  /** From the start of a transaction until Kafka's producer has accepted its records. */
  WRITE,
  /** Until the cluster has acknowledged the request, or Kafka the records and the commit. */
  COMMIT
}

package io.ecstream.server.runtime;

/** What a node charges to its {@link MemoryAccount}. */
public enum MemoryUse {
  // State, which a node cannot refuse when it arrives. Other uses yield to it.
  METADATA(0),
  RESULT_INDEX(0),
  /** The job's table and training buffers, and the versions that a sink keeps. */
  TABLES(0),
  TABLE_SNAPSHOTS(0),

  /** The connections and calls of clients. */
  CLIENTS(0),
  /** Imports and exports of models. */
  MODEL_TRANSFERS(1),
  /** Produce requests that wait for the role thread. */
  WAITING_REQUESTS(3),
  UNCOMMITTED_REQUESTS(1),
  UNSYNCED_PAYLOADS(1),
  PAYLOAD_CACHE(1),
  /** Payloads that are being read or encoded for a dispatch. */
  LOADED_PAYLOADS(1),
  WAITING_DISPATCHES(1),
  SCORING_WINDOW(2),
  EARLY_INPUTS(1),
  UNBOUND_MANIFESTS(1),
  UNSYNCED_RESULTS(1),
  RESULT_READS(1),
  STREAM_DICTIONARIES(0),
  SEND_QUEUES(1),
  RECEIVE_QUEUES(0);

  /** The units of the heap that this use gets even if the account is full, so that it drains. */
  final int reservedUnitCount;

  MemoryUse(int reservedUnitCount) {
    this.reservedUnitCount = reservedUnitCount;
  }

  long computeMaxBytes(long heapBytes, long maxQueueBytes) {
    return switch (this) {
      case METADATA, RESULT_INDEX, TABLES, TABLE_SNAPSHOTS, CLIENTS, SCORING_WINDOW -> heapBytes;
      case MODEL_TRANSFERS -> heapBytes / 2;
      case WAITING_REQUESTS, SEND_QUEUES -> heapBytes / 4;
      case RECEIVE_QUEUES -> heapBytes / 8;
      case UNCOMMITTED_REQUESTS,
          UNSYNCED_PAYLOADS,
          PAYLOAD_CACHE,
          LOADED_PAYLOADS,
          WAITING_DISPATCHES,
          UNSYNCED_RESULTS,
          RESULT_READS,
          STREAM_DICTIONARIES ->
          maxQueueBytes;
      case EARLY_INPUTS, UNBOUND_MANIFESTS -> maxQueueBytes / 4;
    };
  }
}

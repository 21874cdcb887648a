package io.ecstream.peer.flink.common;

import static io.ecstream.peer.flink.common.ModelParameters.FEATURE_COUNT;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Little-endian layouts of the Kafka records. A record is one micro-batch of 500 rows.
 *
 * <pre>
 * event row:   event id (8) | stream (4) | label (4) | 40 features (320)
 * result row:  event id (8) | stream (4) | label (4) | probability (8)
 *
 * event record:   500 event rows
 * result record:  500 result rows | model version (8)
 * </pre>
 */
public final class RecordFormat {
  public static final int BATCH_SIZE = 500;
  public static final int NO_LABEL = -1;

  public static final int STREAM_OFFSET = 8;
  public static final int LABEL_OFFSET = 12;
  public static final int ATTRIBUTE_BYTES = 16;

  public static final int EVENT_BYTES = ATTRIBUTE_BYTES + Double.BYTES * FEATURE_COUNT;
  public static final int EVENT_RECORD_BYTES = BATCH_SIZE * EVENT_BYTES;

  public static final int RESULT_BYTES = ATTRIBUTE_BYTES + Double.BYTES;
  public static final int MODEL_VERSION_OFFSET = BATCH_SIZE * RESULT_BYTES;
  public static final int RESULT_RECORD_BYTES = MODEL_VERSION_OFFSET + Long.BYTES;

  private RecordFormat() {}

  public static ByteBuffer wrapRecord(byte[] record) {
    return ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns the index of a row's first feature in an event record viewed as doubles. */
  public static int getFeaturesIndex(int row) {
    return (row * EVENT_BYTES + ATTRIBUTE_BYTES) / Double.BYTES;
  }
}

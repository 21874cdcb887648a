package io.ecstream.peer.flink.common;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;

/**
 * Little-endian layouts of the Kafka records. A record is one micro-batch, as columns of 500
 * values, which every codec of Kafka compresses faster and better than rows. The sizes are per
 * value.
 *
 * <pre>
 * event record:   event ids (8) | streams (4) | labels (4) | 40 feature columns (8)
 * result record:  event ids (8) | streams (4) | labels (4) | probabilities (8) | one model version
 * </pre>
 */
public final class RecordFormat {
  public static final int BATCH_SIZE = 500;
  public static final int FEATURE_COUNT = 40;
  public static final int NO_LABEL = -1;

  private static final int STREAMS_OFFSET = BATCH_SIZE * Long.BYTES;
  private static final int LABELS_OFFSET = STREAMS_OFFSET + BATCH_SIZE * Integer.BYTES;
  private static final int VALUES_OFFSET = LABELS_OFFSET + BATCH_SIZE * Integer.BYTES;
  private static final int VALUE_COLUMN_BYTES = BATCH_SIZE * Double.BYTES;

  public static final int EVENT_RECORD_BYTES = VALUES_OFFSET + FEATURE_COUNT * VALUE_COLUMN_BYTES;
  public static final int EVENT_BYTES = EVENT_RECORD_BYTES / BATCH_SIZE;

  public static final int MODEL_VERSION_OFFSET = VALUES_OFFSET + VALUE_COLUMN_BYTES;
  public static final int RESULT_RECORD_BYTES = MODEL_VERSION_OFFSET + Long.BYTES;

  private RecordFormat() {}

  public static ByteBuffer wrapRecord(byte[] record) {
    return ByteBuffer.wrap(record).order(ByteOrder.LITTLE_ENDIAN);
  }

  /** Returns a view that starts at the first feature column, or at the probabilities. */
  public static DoubleBuffer viewValues(byte[] record) {
    return wrapRecord(record).position(VALUES_OFFSET).asDoubleBuffer();
  }

  public static int getEventIdOffset(int row) {
    return row * Long.BYTES;
  }

  public static int getStreamOffset(int row) {
    return STREAMS_OFFSET + row * Integer.BYTES;
  }

  public static int getLabelOffset(int row) {
    return LABELS_OFFSET + row * Integer.BYTES;
  }
}

package io.ecstream.core.coding;

import io.ecstream.core.numeric.StandardizedColumns;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An exact linear code over the rows of a micro-batch: k data pieces and r parity pieces, such that
 * the {@link PieceProducts} of any k determine every margin. Thread-safe.
 *
 * <p>Stripe s consists of row s of each data piece, or zeros where a piece has no such row. A
 * parity piece holds one integer combination of each stripe, with no bit dropped.
 *
 * <p>Buffer arguments are read from position to limit as little-endian, and are not modified.
 */
public final class ErasureCode {
  public static final int MAX_DATA_PIECES = 16;
  public static final int MAX_PARITY_PIECES = 4;

  private static final Map<Integer, ErasureCode> CODES = new ConcurrentHashMap<>();

  private final int dataPieceCount;
  private final int parityPieceCount;
  private final ThreadLocal<ParityEncoder> encoders =
      ThreadLocal.withInitial(() -> new ParityEncoder(this));
  private final ThreadLocal<MarginDecoder> decoders =
      ThreadLocal.withInitial(() -> new MarginDecoder(this));
  private final Map<Integer, DecodingMatrix> matricesByPieceMask = new ConcurrentHashMap<>();

  private ErasureCode(int dataPieceCount, int parityPieceCount) {
    this.dataPieceCount = dataPieceCount;
    this.parityPieceCount = parityPieceCount;
  }

  /** Returns the shared instance of the k+r code. r = 0 is uncoded, and k = 1 is replication. */
  public static ErasureCode of(int dataPieceCount, int parityPieceCount) {
    if (dataPieceCount < 1
        || dataPieceCount > MAX_DATA_PIECES
        || parityPieceCount < 0
        || parityPieceCount > MAX_PARITY_PIECES) {
      throw new IllegalArgumentException(
          "code %d+%d is not supported: use k+r with k from 1 to %d and r from 0 to %d"
              .formatted(dataPieceCount, parityPieceCount, MAX_DATA_PIECES, MAX_PARITY_PIECES));
    }
    return CODES.computeIfAbsent(
        parityPieceCount * MAX_DATA_PIECES + dataPieceCount,
        key -> new ErasureCode(dataPieceCount, parityPieceCount));
  }

  public int getDataPieceCount() {
    return dataPieceCount;
  }

  public int getParityPieceCount() {
    return parityPieceCount;
  }

  public int getPieceCount() {
    return dataPieceCount + parityPieceCount;
  }

  /**
   * Returns the first row of a data piece, for {@code pieceIndex} from 0 to k. Piece i holds the
   * rows from {@code getFirstRow(i)} up to {@code getFirstRow(i + 1)}, one for each stripe while
   * there are rows left.
   */
  public int getFirstRow(int pieceIndex, int rowCount) {
    return Math.min(pieceIndex * countStripes(rowCount), rowCount);
  }

  /** Returns {@link #getFirstRow} for each {@code pieceIndex} from 0 to k. */
  public int[] computeFirstRows(int rowCount) {
    int[] firstRows = new int[dataPieceCount + 1];
    Arrays.setAll(firstRows, pieceIndex -> getFirstRow(pieceIndex, rowCount));
    return firstRows;
  }

  /** Returns the r parity pieces of a micro-batch of finite values. */
  public List<ByteBuffer> encodeParity(StandardizedColumns columns) {
    return parityPieceCount == 0 ? List.of() : encoders.get().encodePieces(columns);
  }

  /**
   * Returns each row's margin: the exact value rounded once, infinite beyond the float64 range.
   *
   * @param replies the {@link PieceProducts} of the k data pieces and then the r parity pieces; at
   *     least k are non-null
   */
  public double[] decodeMargins(@Nullable ByteBuffer[] replies, int rowCount, double intercept) {
    return decodeMargins(replies, rowCount, intercept, null);
  }

  /** Also adds the finite {@code addends[row]} to each margin, before it is rounded. */
  public double[] decodeMargins(
      @Nullable ByteBuffer[] replies, int rowCount, double intercept, double @Nullable [] addends) {
    int pieceMask = 0;
    ByteBuffer[] usedReplies = new ByteBuffer[dataPieceCount];
    int usedCount = 0;
    for (int index = 0; index < replies.length && usedCount < dataPieceCount; index++) {
      ByteBuffer reply = replies[index];
      if (reply != null) {
        pieceMask |= 1 << index;
        usedReplies[usedCount++] = reply;
      }
    }
    if (replies.length != getPieceCount() || usedCount < dataPieceCount) {
      throw new IllegalArgumentException(
          "replies has %d slots and %d replies; code %s needs %d slots and %d replies"
              .formatted(replies.length, usedCount, this, getPieceCount(), dataPieceCount));
    }
    DecodingMatrix matrix =
        matricesByPieceMask.computeIfAbsent(
            pieceMask, mask -> new DecodingMatrix(dataPieceCount, mask));
    return decoders.get().decodeMargins(matrix, usedReplies, rowCount, intercept, addends);
  }

  /** Returns the number of rows of a data piece, or the number of stripes for a parity piece. */
  int countPieceRows(int pieceIndex, int rowCount) {
    return pieceIndex < dataPieceCount
        ? getFirstRow(pieceIndex + 1, rowCount) - getFirstRow(pieceIndex, rowCount)
        : countStripes(rowCount);
  }

  int countStripes(int rowCount) {
    return Math.ceilDiv(rowCount, dataPieceCount);
  }

  @Override
  public String toString() {
    return dataPieceCount + "+" + parityPieceCount;
  }
}

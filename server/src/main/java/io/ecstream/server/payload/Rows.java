package io.ecstream.server.payload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.FloatMatrixCodec;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.server.wire.PackedRows;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The numeric columns of some events, as little-endian float64 values.
 *
 * @param features a {@link FloatMatrix}, packed or plain
 * @param isStandardized true only for rows from version 1 of the {@link PayloadFormat}
 * @param labels NaN means no label; empty if the rows are only to be scored
 * @param sampleWeights empty if all are 1
 */
public record Rows(
    int rowCount,
    int featureCount,
    ByteString features,
    boolean isStandardized,
    ByteString labels,
    ByteString sampleWeights) {

  public static Rows createEmpty(int featureCount) {
    return new Rows(0, featureCount, ByteString.EMPTY, true, ByteString.EMPTY, ByteString.EMPTY);
  }

  public static Rows unpackRows(PackedRows packed, int featureCount) {
    int rowCount = packed.getRowCount();
    return new Rows(
        rowCount,
        featureCount,
        packed.getFeatures(),
        packed.getIsStandardized(),
        EventPacker.unpackOptionalColumn(packed.getLabels(), rowCount),
        EventPacker.unpackOptionalColumn(packed.getSampleWeights(), rowCount));
  }

  public PackedRows packRows() {
    boolean isPlain =
        FloatMatrixCodec.isPlain(features.asReadOnlyByteBuffer(), rowCount, featureCount);
    return PackedRows.newBuilder()
        .setRowCount(rowCount)
        .setFeatures(isPlain ? EventPacker.packMatrix(features, rowCount) : features)
        .setIsStandardized(isStandardized)
        .setLabels(EventPacker.packMatrix(labels, rowCount))
        .setSampleWeights(EventPacker.packMatrix(sampleWeights, rowCount))
        .build();
  }

  /** Returns the features as the model of {@code learner} sees them. */
  public ColumnReader readStandardizedColumns(Learner learner) {
    ColumnReader columns = viewFeatures().readColumns();
    return isStandardized ? columns : learner.standardizeColumns(columns);
  }

  /** Returns the rows with plain, standardized features. */
  public Rows standardizeRows(Learner learner) {
    ByteBuffer values =
        isStandardized
            ? viewFeatures().unpackRows()
            : FloatMatrixCodec.collectRows(readStandardizedColumns(learner));
    return new Rows(
        rowCount,
        featureCount,
        UnsafeByteOperations.unsafeWrap(values),
        true,
        labels,
        sampleWeights);
  }

  /** Returns the gradient of the labelled rows. */
  public Gradient computeGradient(Learner learner, double[] coefficients) {
    return learner.computeGradient(
        coefficients,
        standardizeRows(learner).features.asReadOnlyByteBuffer(),
        labels.asReadOnlyByteBuffer(),
        sampleWeights.asReadOnlyByteBuffer());
  }

  /** Returns the model after these rows, which are a micro-batch or its labelled rows. */
  public Model updateModel(Learner learner, Model model) {
    return learner.applyGradient(model, computeGradient(learner, model.getCoefficients()));
  }

  public Rows dropLabels() {
    return new Rows(
        rowCount, featureCount, features, isStandardized, ByteString.EMPTY, ByteString.EMPTY);
  }

  /** Returns the rows from {@code firstRows[i]} up to {@code firstRows[i + 1]}, for each i. */
  public List<Rows> splitRows(int[] firstRows) {
    List<Rows> parts = new ArrayList<>();
    for (ByteBuffer part : viewFeatures().splitRows(firstRows)) {
      int firstRow = firstRows[parts.size()];
      int endRow = firstRows[parts.size() + 1];
      parts.add(
          deriveRows(endRow - firstRow, part, column -> sliceColumn(column, firstRow, endRow)));
    }
    return parts;
  }

  public Rows selectLabelledRows() {
    DoubleBuffer values = Columns.viewColumn(labels).asDoubleBuffer();
    int[] rows =
        IntStream.range(0, rowCount).filter(row -> !Double.isNaN(values.get(row))).toArray();
    return rows.length == rowCount
        ? this
        : deriveRows(
            rows.length, viewFeatures().selectRows(rows), column -> selectFromColumn(column, rows));
  }

  private FloatMatrix viewFeatures() {
    return new FloatMatrix(features.asReadOnlyByteBuffer(), rowCount, featureCount);
  }

  private Rows deriveRows(
      int newRowCount, ByteBuffer newFeatures, UnaryOperator<ByteString> transform) {
    return new Rows(
        newRowCount,
        featureCount,
        UnsafeByteOperations.unsafeWrap(newFeatures),
        isStandardized,
        transform.apply(labels),
        transform.apply(sampleWeights));
  }

  private ByteString sliceColumn(ByteString column, int firstRow, int endRow) {
    int rowBytes = column.size() / rowCount;
    return column.substring(firstRow * rowBytes, endRow * rowBytes);
  }

  private ByteString selectFromColumn(ByteString column, int[] rows) {
    ByteBuffer selected = ByteBuffer.allocate(column.size() / rowCount * rows.length);
    for (int row : rows) {
      sliceColumn(column, row, row + 1).copyTo(selected);
    }
    return UnsafeByteOperations.unsafeWrap(selected.array());
  }
}

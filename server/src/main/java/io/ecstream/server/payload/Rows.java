package io.ecstream.server.payload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.server.wire.PackedRows;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/**
 * The numeric columns of some events, unpacked as little-endian float64 values.
 *
 * @param features row-major
 * @param isStandardized true only for rows from version 1 of the {@link PayloadFormat}
 * @param labels NaN means no label; empty if the rows are only to be scored
 * @param sampleWeights empty if all are 1
 */
public record Rows(
    int rowCount,
    ByteString features,
    boolean isStandardized,
    ByteString labels,
    ByteString sampleWeights) {

  public static Rows unpackRows(PackedRows packed, int featureCount) {
    int rowCount = packed.getRowCount();
    return new Rows(
        rowCount,
        EventPacker.unpackMatrix(packed.getFeatures(), rowCount, featureCount),
        packed.getIsStandardized(),
        EventPacker.unpackOptionalColumn(packed.getLabels(), rowCount),
        EventPacker.unpackOptionalColumn(packed.getSampleWeights(), rowCount));
  }

  public PackedRows packRows() {
    return PackedRows.newBuilder()
        .setRowCount(rowCount)
        .setFeatures(EventPacker.packMatrix(features, rowCount))
        .setIsStandardized(isStandardized)
        .setLabels(EventPacker.packMatrix(labels, rowCount))
        .setSampleWeights(EventPacker.packMatrix(sampleWeights, rowCount))
        .build();
  }

  /** Returns the rows as the model of {@code learner} sees them. */
  public Rows standardizeRows(Learner learner) {
    if (isStandardized) {
      return this;
    }
    byte[] values = features.toByteArray();
    learner.standardizeRows(ByteBuffer.wrap(values));
    return new Rows(rowCount, UnsafeByteOperations.unsafeWrap(values), true, labels, sampleWeights);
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
    return new Rows(rowCount, features, isStandardized, ByteString.EMPTY, ByteString.EMPTY);
  }

  /** Returns the rows from {@code firstRow} up to {@code endRow}, sharing their bytes. */
  public Rows sliceRows(int firstRow, int endRow) {
    return transformColumns(endRow - firstRow, column -> sliceColumn(column, firstRow, endRow));
  }

  public Rows selectLabelledRows() {
    DoubleBuffer values = Columns.viewColumn(labels).asDoubleBuffer();
    int[] rows =
        IntStream.range(0, rowCount).filter(row -> !Double.isNaN(values.get(row))).toArray();
    return rows.length == rowCount
        ? this
        : transformColumns(rows.length, column -> selectFromColumn(column, rows));
  }

  private Rows transformColumns(int newRowCount, UnaryOperator<ByteString> transform) {
    return new Rows(
        newRowCount,
        transform.apply(features),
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

package io.ecstream.server.payload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.server.wire.PackedRows;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The numeric columns of some events, as little-endian float64 values.
 *
 * @param isStandardized true after {@link #standardizeRows}, and for version 1 of the {@link
 *     PayloadFormat}
 * @param labels NaN means no label; empty if the rows are only to be scored
 * @param sampleWeights empty if all are 1
 */
public record Rows(
    FloatMatrix features, boolean isStandardized, ByteString labels, ByteString sampleWeights) {

  public static Rows createEmpty(int featureCount) {
    return new Rows(
        new FloatMatrix(ByteBuffer.allocate(0), 0, featureCount),
        true,
        ByteString.EMPTY,
        ByteString.EMPTY);
  }

  public static Rows unpackRows(PackedRows packed, int featureCount) {
    int rowCount = packed.getRowCount();
    return new Rows(
        new FloatMatrix(ByteStrings.viewArray(packed.getFeatures()), rowCount, featureCount),
        packed.getIsStandardized(),
        EventPacker.unpackOptionalColumn(packed.getLabels(), rowCount),
        EventPacker.unpackOptionalColumn(packed.getSampleWeights(), rowCount));
  }

  public PackedRows packRows() {
    return packPart(features.packColumns().viewBytes(), 0, features.getRowCount());
  }

  /** Returns the features as the model of {@code learner} sees them. */
  public StandardizedColumns readStandardizedColumns(Learner learner) {
    return isStandardized
        ? StandardizedColumns.viewMatrix(features)
        : learner.standardizeColumns(features);
  }

  /** Returns the rows as {@link #computeGradient} reads them fastest: packed, or standardized. */
  public Rows standardizeRows(Learner learner) {
    if (isStandardized || !features.isPlain()) {
      return this;
    }
    ByteBuffer values = ByteBuffer.allocate(features.viewBytes().remaining());
    learner.standardizeRows(values.put(features.viewBytes()).flip());
    return new Rows(viewMatrix(values, features.getRowCount()), true, labels, sampleWeights);
  }

  /** Returns the gradient of the labelled rows. */
  public Gradient computeGradient(Learner learner, double[] coefficients) {
    ByteBuffer labelValues = labels.asReadOnlyByteBuffer();
    ByteBuffer weightValues = sampleWeights.asReadOnlyByteBuffer();
    return features.isPlain()
        ? learner.computeGradient(
            coefficients, standardizeRows(learner).features.viewBytes(), labelValues, weightValues)
        : learner.computeGradient(
            coefficients, readStandardizedColumns(learner), labelValues, weightValues);
  }

  /** Returns the model after these rows, which are a micro-batch or its labelled rows. */
  public Model updateModel(Learner learner, Model model) {
    return learner.applyGradient(model, computeGradient(learner, model.getCoefficients()));
  }

  public Rows dropLabels() {
    return new Rows(features, isStandardized, ByteString.EMPTY, ByteString.EMPTY);
  }

  /** Returns the rows from {@code firstRows[i]} up to {@code firstRows[i + 1]}, for each i. */
  public List<PackedRows> splitRows(int[] firstRows) {
    List<PackedRows> parts = new ArrayList<>();
    for (ByteBuffer part : features.packColumns().splitRows(firstRows)) {
      parts.add(packPart(part, firstRows[parts.size()], firstRows[parts.size() + 1]));
    }
    return parts;
  }

  public Rows selectLabelledRows() {
    DoubleBuffer values = Columns.viewColumn(labels).asDoubleBuffer();
    int[] indexes = new int[features.getRowCount()];
    int count = 0;
    for (int row = 0; row < indexes.length; row++) {
      if (!Double.isNaN(values.get(row))) {
        indexes[count++] = row;
      }
    }
    int[] rows = Arrays.copyOf(indexes, count);
    return rows.length == features.getRowCount()
        ? this
        : new Rows(
            viewMatrix(features.selectRows(rows), rows.length),
            isStandardized,
            selectFromColumn(labels, rows),
            selectFromColumn(sampleWeights, rows));
  }

  private FloatMatrix viewMatrix(ByteBuffer bytes, int rowCount) {
    return new FloatMatrix(bytes, rowCount, features.getColumnCount());
  }

  /** {@code partFeatures} is the packed or plain matrix of just these rows. */
  private PackedRows packPart(ByteBuffer partFeatures, int firstRow, int endRow) {
    int rowCount = endRow - firstRow;

    return PackedRows.newBuilder()
        .setRowCount(rowCount)
        .setFeatures(UnsafeByteOperations.unsafeWrap(partFeatures))
        .setIsStandardized(isStandardized)
        .setLabels(EventPacker.packMatrix(sliceColumn(labels, firstRow, endRow), rowCount))
        .setSampleWeights(
            EventPacker.packMatrix(sliceColumn(sampleWeights, firstRow, endRow), rowCount))
        .build();
  }

  private static ByteString sliceColumn(ByteString column, int firstRow, int endRow) {
    return column.isEmpty()
        ? column
        : column.substring(firstRow * Double.BYTES, endRow * Double.BYTES);
  }

  private static ByteString selectFromColumn(ByteString column, int[] rows) {
    ByteBuffer selected = ByteBuffer.allocate(column.isEmpty() ? 0 : rows.length * Double.BYTES);
    for (int row : rows) {
      sliceColumn(column, row, row + 1).copyTo(selected);
    }
    return UnsafeByteOperations.unsafeWrap(selected.array());
  }
}

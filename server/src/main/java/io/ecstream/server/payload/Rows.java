package io.ecstream.server.payload;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.protocol.EventPacker;
import io.ecstream.server.wire.PackedRows;
import io.ecstream.server.wire.Pieces;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * The numeric columns of some events, each packed or as little-endian float64 values.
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
    ByteBuffer features = ByteStrings.viewArray(packed.getFeatures());
    return new Rows(
            new FloatMatrix(features, packed.getRowCount(), featureCount),
            packed.getIsStandardized(),
            packed.getLabels(),
            packed.getSampleWeights())
        .unpackLabels();
  }

  /** Returns the rows of data piece {@code index}. */
  public static Rows unpackPiece(Pieces pieces, int index, int featureCount) {
    ByteBuffer features = ByteStrings.viewArray(pieces.getContents(index));
    boolean hasLabels = pieces.getLabelsCount() > 0;
    return new Rows(
            new FloatMatrix(features, pieces.getRowCounts(index), featureCount),
            pieces.getIsStandardized(index),
            hasLabels ? pieces.getLabels(index) : ByteString.EMPTY,
            hasLabels ? pieces.getSampleWeights(index) : ByteString.EMPTY)
        .unpackLabels();
  }

  public PackedRows packRows() {
    int rowCount = features.getRowCount();
    return PackedRows.newBuilder()
        .setRowCount(rowCount)
        .setFeatures(UnsafeByteOperations.unsafeWrap(features.packColumns().viewBytes()))
        .setIsStandardized(isStandardized)
        .setLabels(packColumn(labels, rowCount))
        .setSampleWeights(packColumn(sampleWeights, rowCount))
        .build();
  }

  /** Returns these rows with plain labels and sample weights. */
  public Rows unpackLabels() {
    return new Rows(features, isStandardized, unpackColumn(labels), unpackColumn(sampleWeights));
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
      return unpackLabels();
    }
    ByteBuffer values = ByteBuffer.allocate(features.viewBytes().remaining());
    learner.standardizeRows(values.put(features.viewBytes()).flip());
    return new Rows(viewMatrix(values, features.getRowCount()), true, labels, sampleWeights)
        .unpackLabels();
  }

  /** Returns the rows unpacked and standardized, as {@link Learner#updateModel} reads them. */
  public Rows unpackFeatures(Learner learner) {
    FloatMatrix plain = viewMatrix(features.unpackRows(), features.getRowCount());
    return new Rows(plain, isStandardized, labels, sampleWeights).standardizeRows(learner);
  }

  /** Returns the gradient of the labelled rows. */
  public Gradient computeGradient(Learner learner, double[] coefficients) {
    ByteBuffer labelValues = unpackColumn(labels).asReadOnlyByteBuffer();
    ByteBuffer weightValues = unpackColumn(sampleWeights).asReadOnlyByteBuffer();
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

  /** Adds the rows from {@code firstRows[i]} up to {@code firstRows[i + 1]} to message i. */
  public void addDataPieces(int[] firstRows, List<Pieces.Builder> messages) {
    List<ByteBuffer> parts = features.packColumns().splitRows(firstRows);
    for (int index = 0; index < parts.size(); index++) {
      messages
          .get(index)
          .addContents(UnsafeByteOperations.unsafeWrap(parts.get(index)))
          .addRowCounts(firstRows[index + 1] - firstRows[index])
          .addIsStandardized(isStandardized);
    }
  }

  /** Like {@link #addDataPieces}, for the labels and sample weights of those pieces. */
  public void addPieceLabels(int[] firstRows, List<Pieces.Builder> messages) {
    Rows plain = unpackLabels();
    for (int index = 0; index < firstRows.length - 1; index++) {
      messages
          .get(index)
          .addLabels(packSlice(plain.labels, firstRows[index], firstRows[index + 1]))
          .addSampleWeights(packSlice(plain.sampleWeights, firstRows[index], firstRows[index + 1]));
    }
  }

  /** Returns the labelled rows, unpacked unless they are all rows. */
  public Rows selectLabelledRows() {
    return selectLabelledRows(features::selectRows);
  }

  /** Returns the labelled rows for a message. Packed values are not converted. */
  public PackedRows packLabelledRows() {
    return selectLabelledRows(features::selectPackedRows).packRows();
  }

  private Rows selectLabelledRows(Function<int[], ByteBuffer> selectFeatures) {
    int rowCount = features.getRowCount();
    double[] values = new double[rowCount + ColumnReader.PADDING];
    EventPacker.readColumn(labels, rowCount, values);
    int[] indexes = new int[rowCount];
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      indexes[count] = row;
      count += Double.isNaN(values[row]) ? 0 : 1;
    }
    if (count == rowCount) {
      return this;
    }
    int[] rows = Arrays.copyOf(indexes, count);
    return new Rows(
        viewMatrix(selectFeatures.apply(rows), count),
        isStandardized,
        selectFromColumn(labels, rows),
        selectFromColumn(sampleWeights, rows));
  }

  private FloatMatrix viewMatrix(ByteBuffer bytes, int rowCount) {
    return new FloatMatrix(bytes, rowCount, features.getColumnCount());
  }

  private static ByteString packColumn(ByteString column, int rowCount) {
    return isPlain(column, rowCount) ? EventPacker.packMatrix(column, rowCount) : column;
  }

  private ByteString unpackColumn(ByteString column) {
    int rowCount = features.getRowCount();
    return isPlain(column, rowCount) ? column : EventPacker.unpackOptionalColumn(column, rowCount);
  }

  private static boolean isPlain(ByteString column, int rowCount) {
    return column.size() == rowCount * Double.BYTES;
  }

  private static ByteString packSlice(ByteString plainColumn, int firstRow, int endRow) {
    return plainColumn.isEmpty()
        ? plainColumn
        : packColumn(
            plainColumn.substring(firstRow * Double.BYTES, endRow * Double.BYTES),
            endRow - firstRow);
  }

  private ByteString selectFromColumn(ByteString column, int[] rows) {
    return column.isEmpty()
        ? column
        : UnsafeByteOperations.unsafeWrap(viewColumn(column).selectRows(rows));
  }

  private FloatMatrix viewColumn(ByteString column) {
    return new FloatMatrix(ByteStrings.viewArray(column), features.getRowCount(), 1);
  }
}

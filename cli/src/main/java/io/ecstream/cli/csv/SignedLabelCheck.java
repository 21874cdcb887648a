package io.ecstream.cli.csv;

import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Establishes that a binary label of -1 means class 0, and not a missing label: the whole file must
 * have a label of 1 and none of 0.
 */
final class SignedLabelCheck {
  private static final int BLOCK_ROW_COUNT = 2048;

  private static final class BlockLabels {
    long firstZeroLine;
    boolean hasPositiveLabel;
  }

  private SignedLabelCheck() {}

  /** Reads the labels of the regular file {@code openInput}, whose first -1 is on minusOneLine. */
  static void checkFile(
      CsvInput openInput, EventLayout layout, long minusOneLine, int[] numberColumns)
      throws InterruptedException {
    try (CsvInput input = openInput.reopenInput(_ -> openInput.getHeader().names())) {
      String inputName = input.getHeader().inputName();

      boolean hasPositiveLabel = false;
      try (BlockPipeline<BlockLabels> blocks =
          input.parseBlocks(
              BLOCK_ROW_COUNT, layout, numberColumns, rows -> readLabels(rows, layout.label()))) {
        for (BlockLabels block = blocks.takeBlock(); block != null; block = blocks.takeBlock()) {
          if (block.firstZeroLine > 0) {
            throw createException(
                inputName,
                minusOneLine,
                "it has -1 on line %d and 0 on line %d"
                    .formatted(minusOneLine, block.firstZeroLine));
          }
          hasPositiveLabel |= block.hasPositiveLabel;
        }
      }
      if (!hasPositiveLabel) {
        throw createException(inputName, minusOneLine, "it has -1, but no label is 1");
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static CsvException createException(String inputName, long minusOneLine, String reason) {
    return new CsvException(
        inputName,
        minusOneLine,
        "the label column is ambiguous: %s; pass --minus-one-label negative if -1 is class 0, or --minus-one-label missing if it is no label"
            .formatted(reason));
  }

  private static BlockLabels readLabels(UnparsedRows rows, int labelColumn) {
    BlockLabels labels = new BlockLabels();
    try {
      rows.forEachRow(
          row -> {
            double label = row.getNumber(labelColumn);
            labels.hasPositiveLabel |= label == 1;
            if (label == 0 && labels.firstZeroLine == 0) {
              labels.firstZeroLine = row.getLine();
            }
          });
    } catch (CsvException e) {
      // An invalid row hides the labels after it, unless it is a partly written last row.
      if (e.getLine() != rows.getUnterminatedLine()) {
        throw e;
      }
    }
    return labels;
  }
}

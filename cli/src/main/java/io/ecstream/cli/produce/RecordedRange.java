package io.ecstream.cli.produce;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The range of an input, with two kinds of hash of the same events.
 *
 * @param exactRange has the hashes of {@link EventChecksums}
 * @param hashedEpoch the features epoch of the job whose features the hashes cover
 * @param groupedRange has the hashes of {@link ColumnGroupHasher}; null in format version 13, which
 *     has no {@code hashedEpoch} either
 */
record RecordedRange(InputRange exactRange, int hashedEpoch, @Nullable InputRange groupedRange) {
  static RecordedRange readFields(DataInput input, boolean isVersion13) throws IOException {
    InputRange exactRange = InputRange.readFields(input, !isVersion13);
    return isVersion13
        ? new RecordedRange(exactRange, 0, null)
        : new RecordedRange(exactRange, input.readInt(), InputRange.readFields(input, true));
  }

  void writeFields(DataOutput output) throws IOException {
    exactRange.writeFields(output);
    output.writeInt(hashedEpoch);
    Objects.requireNonNull(groupedRange).writeFields(output);
  }
}

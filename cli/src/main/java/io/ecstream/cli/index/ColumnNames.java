package io.ecstream.cli.index;

import com.google.common.io.ByteArrayDataInput;
import com.google.common.io.ByteArrayDataOutput;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/**
 * The hashes of an input's column names. They distinguish a key column that a job update has
 * renamed from one that it has replaced with another column of that input.
 *
 * @param featuresEpoch that of the oldest job whose features the input has
 * @param keyNames those of the stream and id columns
 */
public record ColumnNames(int featuresEpoch, List<Integer> keyNames, List<Integer> otherNames) {
  static final ColumnNames UNKNOWN = new ColumnNames(0, List.of(), List.of());

  /** Returns whether a key column of {@code other} is in this input, and not part of its key. */
  public boolean hasUnindexedKeyColumn(ColumnNames other) {
    return !Collections.disjoint(otherNames, other.keyNames);
  }

  static ColumnNames readNames(ByteArrayDataInput input) {
    return new ColumnNames(input.readInt(), readHashes(input), readHashes(input));
  }

  void writeNames(ByteArrayDataOutput output) {
    output.writeInt(featuresEpoch);
    for (List<Integer> hashes : List.of(keyNames, otherNames)) {
      output.writeInt(hashes.size());
      hashes.forEach(output::writeInt);
    }
  }

  private static List<Integer> readHashes(ByteArrayDataInput input) {
    int hashCount = input.readInt();
    return Stream.generate(input::readInt).limit(hashCount).toList();
  }
}

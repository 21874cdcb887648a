package io.ecstream.verify.workload;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The stream of each row, in random order, with frequencies that follow Zipf's law with exponent 1.
 * A name is a carrier, an origin and a destination, such as {@code KQTW-HAM-NLRTM}. From 100,000
 * rows on, every stream occurs.
 */
final class ZipfStreams {
  static final int MAX_NAME_BYTES = 20;
  private static final int STREAM_COUNT = 10_000;

  private final List<byte[]> nameByRow = new ArrayList<>();

  ZipfStreams(int rowCount, SplittableRandom random) {
    List<String> names =
        Stream.generate(() -> drawName(random)).distinct().limit(STREAM_COUNT).toList();
    double weightSum = IntStream.rangeClosed(1, STREAM_COUNT).mapToDouble(rank -> 1.0 / rank).sum();
    double cumulativeWeight = 0;
    for (int stream = 0; stream < STREAM_COUNT; stream++) {
      byte[] name = names.get(stream).getBytes(StandardCharsets.UTF_8);
      cumulativeWeight += 1.0 / (stream + 1);
      int endRow = (int) Math.round(cumulativeWeight / weightSum * rowCount);
      nameByRow.addAll(Collections.nCopies(endRow - nameByRow.size(), name));
    }
    Collections.shuffle(nameByRow, random);
  }

  /** Returns the UTF-8 name of {@code row}. The caller must not modify it. */
  byte[] getName(int row) {
    return nameByRow.get(row);
  }

  private static String drawName(SplittableRandom random) {
    return String.join("-", drawCode(random, 4, 8), drawCode(random, 3, 5), drawCode(random, 3, 5));
  }

  private static String drawCode(SplittableRandom random, int minLength, int maxLength) {
    int[] letters = random.ints(random.nextInt(minLength, maxLength + 1), 'A', 'Z' + 1).toArray();
    return new String(letters, 0, letters.length);
  }
}

package io.ecstream.bench.workload;

import java.nio.charset.StandardCharsets;

/** Stream names whose frequencies follow Zipf's law with exponent 1. */
final class ZipfStreams {
  static final int STREAM_COUNT = 10_000;
  static final int MAX_NAME_BYTES = "lane-9999".length();

  /** With 2^17 quantiles, the rarest stream (probability 1.02e-5) has at least one. */
  static final int QUANTILE_COUNT = 1 << 17;

  private final char[] streamByQuantile = new char[QUANTILE_COUNT];
  private final byte[][] names = new byte[STREAM_COUNT][];

  ZipfStreams() {
    double weightSum = 0;
    for (int rank = 1; rank <= STREAM_COUNT; rank++) {
      weightSum += 1.0 / rank;
    }
    double cumulativeWeight = 0;
    int quantile = 0;
    for (int stream = 0; stream < STREAM_COUNT; stream++) {
      names[stream] = ("lane-" + stream).getBytes(StandardCharsets.UTF_8);
      cumulativeWeight += 1.0 / (stream + 1);
      long endQuantile = Math.round(cumulativeWeight / weightSum * QUANTILE_COUNT);
      while (quantile < endQuantile) {
        streamByQuantile[quantile++] = (char) stream;
      }
    }
  }

  /** Returns the UTF-8 name at {@code quantile}. The caller must not modify it. */
  byte[] getName(int quantile) {
    return names[streamByQuantile[quantile]];
  }
}

package io.ecstream.cli.replay;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The offsets that {@code cluster skip-lost} gave up, which have no results. */
final class SkippedRanges {
  private static final Pattern RANGE = Pattern.compile("(\\d{1,18})-(\\d{1,18})");

  private final RangeSet<Long> offsets = TreeRangeSet.create();

  /** Each of {@code arguments} is {@code FIRST-LAST}, both inclusive. */
  SkippedRanges(List<String> arguments) {
    for (String argument : arguments) {
      Matcher matcher = RANGE.matcher(argument);
      if (!matcher.matches()
          || Long.parseLong(matcher.group(1)) > Long.parseLong(matcher.group(2))) {
        throw new IllegalArgumentException(
            "--skipped-offsets is '%s'; expected FIRST-LAST, such as 1200-1699"
                .formatted(argument));
      }
      offsets.add(
          Range.closedOpen(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)) + 1));
    }
  }

  /** Returns the first offset from {@code offset} on that has a result. */
  long findResultOffset(long offset) {
    Range<Long> range = offsets.rangeContaining(offset);
    return range == null ? offset : range.upperEndpoint();
  }

  long countOffsets() {
    return offsets.asRanges().stream()
        .mapToLong(range -> range.upperEndpoint() - range.lowerEndpoint())
        .sum();
  }
}

package io.ecstream.protocol;

import io.ecstream.protocol.v1.OffsetRange;
import io.grpc.Status;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The status that ends a Subscribe call at events that {@code cluster skip-lost} has given up. */
public final class SkippedOffsets {
  private static final Pattern DESCRIPTION =
      Pattern.compile("offsets ([0-9]{1,18})-([0-9]{1,18}) are skipped");

  private SkippedOffsets() {}

  /** Returns FIRST-LAST, both inclusive, which {@code replay --skipped-offsets} takes. */
  public static String formatRange(OffsetRange range) {
    return range.getFirstOffset() + "-" + (range.getEndOffset() - 1);
  }

  public static String describeRange(OffsetRange range) {
    return "offsets %s are skipped: their events were lost, and 'ecstream cluster skip-lost' has given them up. The next offset is %d"
        .formatted(formatRange(range), range.getEndOffset());
  }

  public static Status createStatus(OffsetRange range) {
    return Status.DATA_LOSS.withDescription(describeRange(range));
  }

  /** Returns the range of a status from {@link #createStatus}, and empty for any other status. */
  public static Optional<OffsetRange> findRange(Status status) {
    Matcher matcher = DESCRIPTION.matcher(Objects.toString(status.getDescription(), ""));
    if (status.getCode() != Status.Code.DATA_LOSS || !matcher.lookingAt()) {
      return Optional.empty();
    }
    return Optional.of(
        OffsetRange.newBuilder()
            .setFirstOffset(Long.parseLong(matcher.group(1)))
            .setEndOffset(Long.parseLong(matcher.group(2)) + 1)
            .build());
  }
}

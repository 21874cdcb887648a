package io.ecstream.cli.index;

import com.google.common.base.Strings;
import io.ecstream.cli.csv.IdParser;
import java.util.ArrayList;
import java.util.List;

/**
 * A set of the forms in which text ids such as 007 or +7 denote integers.
 *
 * @param bits bit N stands for N digits with leading zeros, and bit 32 + N for those after a plus
 */
public record IdSpellings(long bits) {
  public static final IdSpellings NONE = new IdSpellings(0);

  private static final int PLUS_BIT_OFFSET = 32;

  /** Returns this set with the form of {@code textId}, if that denotes an integer. */
  public IdSpellings addId(String textId) {
    String id = textId.strip();
    if (!(id.startsWith("0") || id.startsWith("+") || id.startsWith("-0"))
        || IdParser.findIntegerValue(id) == null) {
      return this;
    }
    long digitCount =
        id.chars().skip(id.startsWith("0") ? 0 : 1).takeWhile(Character::isDigit).count();
    return digitCount < PLUS_BIT_OFFSET
        ? addAll(new IdSpellings(1L << (digitCount + (id.startsWith("+") ? PLUS_BIT_OFFSET : 0))))
        : this;
  }

  public IdSpellings addAll(IdSpellings other) {
    return new IdSpellings(bits | other.bits);
  }

  /** Returns {@code value} in plain digits and in each of these forms, except as {@code ownId}. */
  public List<String> listOtherIds(long value, String ownId) {
    String plainId = Long.toString(value);
    String digits = value < 0 ? plainId.substring(1) : plainId;
    List<String> ids = new ArrayList<>(List.of(plainId));
    for (long remaining = bits; remaining != 0; remaining &= remaining - 1) {
      int bit = Long.numberOfTrailingZeros(remaining);
      String sign = value < 0 ? "-" : bit >= PLUS_BIT_OFFSET ? "+" : "";
      String id = sign + Strings.padStart(digits, bit % PLUS_BIT_OFFSET, '0');
      if (!ids.contains(id)) {
        ids.add(id);
      }
    }
    ids.remove(ownId);
    return ids;
  }
}

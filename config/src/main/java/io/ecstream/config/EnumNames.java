package io.ecstream.config;

import java.util.Arrays;
import java.util.Locale;
import java.util.stream.Collectors;

/** The lower-case names that enum constants have in files and on the command line. */
public final class EnumNames {
  private EnumNames() {}

  public static String format(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  static <E extends Enum<E>> E parse(Class<E> type, String name) {
    E[] constants = type.getEnumConstants();
    for (E constant : constants) {
      if (format(constant).equals(name)) {
        return constant;
      }
    }
    String names =
        Arrays.stream(constants).map(EnumNames::format).collect(Collectors.joining(", "));
    throw new IllegalArgumentException("expected one of " + names + ", found '" + name + "'");
  }
}

package io.ecstream.launcher;

import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The k and r of an erasure code, written {@code k+r}. */
public record CodeParameters(int dataPieceCount, int parityPieceCount) {
  private static final Pattern SYNTAX = Pattern.compile("([0-9]{1,4})\\+([0-9]{1,4})");

  public static final CodeParameters DEFAULT = new CodeParameters(8, 2);

  public CodeParameters {
    ClusterConfigValidator.validateCode(dataPieceCount, parityPieceCount);
  }

  public static CodeParameters parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new ConfigException("expected a code as K+R, such as 8+2, found '" + text + "'");
    }
    return new CodeParameters(
        Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
  }

  public int getGroupSize() {
    return dataPieceCount + parityPieceCount;
  }

  @Override
  public String toString() {
    return dataPieceCount + "+" + parityPieceCount;
  }

  void validateProcessorCount(int processorCount) {
    if (processorCount < 1 || processorCount % getGroupSize() != 0) {
      throw new ConfigException(
          "the processor count must be a positive multiple of %d, the group size of code %s; found %d"
              .formatted(getGroupSize(), this, processorCount));
    }
  }
}

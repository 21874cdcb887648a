package io.ecstream.cli;

import com.google.common.primitives.Doubles;
import io.ecstream.core.model.Job;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Converters of numeric options. A count that sizes an allocation needs an upper bound here, so
 * that it is refused before the command allocates memory, ports or topics for it.
 */
public final class NumberConverters {
  private NumberConverters() {}

  /** Converts every floating-point option. NaN would pass a check such as {@code value <= 0}. */
  static Double parseDouble(String text) {
    Double value = Doubles.tryParse(text.strip());
    if (value == null || value.isNaN()) {
      throw new TypeConversionException("expected a number, found '%s'".formatted(text));
    }
    return value;
  }

  /** Converts an integer from 1 to a maximum. */
  public abstract static class PositiveInteger implements ITypeConverter<Integer> {
    private final int maximum;

    PositiveInteger(int maximum) {
      this.maximum = maximum;
    }

    @Override
    public final Integer convert(String text) {
      try {
        int value = Integer.parseInt(text);
        if (value >= 1 && value <= maximum) {
          return value;
        }
      } catch (NumberFormatException _) {
        // Reported like a value outside the range.
      }
      throw new TypeConversionException(
          "expected an integer from 1 to %d, found '%s'".formatted(maximum, text));
    }
  }

  /** The nodes of one role, or the generators of a benchmark. */
  public static final class ProcessCount extends PositiveInteger {
    public ProcessCount() {
      super(10_000);
    }
  }

  /** The producers of a benchmark. */
  public static final class ProducerCount extends PositiveInteger {
    public ProducerCount() {
      super(1_000_000);
    }
  }

  /** The features of a generated job. */
  public static final class FeatureCount extends PositiveInteger {
    public FeatureCount() {
      super(Job.MAX_FEATURES);
    }
  }

  /** Kafka creates at most 10,000 partitions in one request. */
  public static final class PartitionCount extends PositiveInteger {
    public PartitionCount() {
      super(10_000);
    }
  }

  /** A TCP port. */
  public static final class Port extends PositiveInteger {
    public Port() {
      super(65_535);
    }
  }
}

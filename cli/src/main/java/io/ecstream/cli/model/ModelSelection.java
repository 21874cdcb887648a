package io.ecstream.cli.model;

import io.ecstream.protocol.v1.ExportModelRequest;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The exclusive options that select a kept model version. */
final class ModelSelection {
  @Option(names = "--version", paramLabel = "N", description = "A version that 'model list' shows.")
  private @Nullable Long version;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      converter = TimeConverter.class,
      description = "The last version kept from TIME or before, such as 2027-01-08T09:30Z.")
  private @Nullable Instant time;

  ExportModelRequest.Builder createRequest() {
    ExportModelRequest.Builder request = ExportModelRequest.newBuilder().setIncludesJob(true);
    if (version != null) {
      request.setModelVersion(version);
    } else if (time != null) {
      request.setTimeMillis(time.toEpochMilli());
    }
    return request;
  }

  /** A future time would select the current version, and hide a mistyped date or zone. */
  void requirePastTime() {
    Instant now = Instant.now();
    if (time != null && time.isAfter(now)) {
      throw new IllegalArgumentException(
          "--at %s is in the future, since it is now %s; check the date and the zone, or pass --version"
              .formatted(time, now));
    }
  }

  static final class TimeConverter implements ITypeConverter<Instant> {
    @Override
    public Instant convert(String text) {
      try {
        return Instant.ofEpochMilli(OffsetDateTime.parse(text).toInstant().toEpochMilli());
      } catch (ArithmeticException _) {
        throw new TypeConversionException(
            "'%s' is more than 2^63 ms from 1970-01-01T00:00Z".formatted(text));
      } catch (DateTimeParseException _) {
        throw new TypeConversionException(
            "'%s' is not a time with a zone, such as 2027-01-08T09:30Z or 2027-01-08T10:30:15+01:00"
                .formatted(text));
      }
    }
  }
}

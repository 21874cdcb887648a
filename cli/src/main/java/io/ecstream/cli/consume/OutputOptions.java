package io.ecstream.cli.consume;

import io.ecstream.cli.DurationConverter;
import io.ecstream.cli.consume.ResultDirectory.RotationLimits;
import io.ecstream.config.SettingsFormat;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import picocli.CommandLine.TypeConversionException;

/** The mixin that selects the destination of the results. */
final class OutputOptions {
  private static final long DEFAULT_ROTATION_BYTES = 128L << 20;
  private static final Duration DEFAULT_ROTATION_INTERVAL = Duration.ofMinutes(1);

  @Spec private CommandSpec spec;

  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "The file to create or continue. Default: standard output.")
  private @Nullable Path file;

  @Option(
      names = "--output-directory",
      paramLabel = "DIR",
      description =
          "Write finished files results-FIRSTOFFSET.csv, which other programs may move or delete.")
  private @Nullable Path directory;

  @Option(
      names = "--rotate-bytes",
      paramLabel = "N",
      converter = ByteCountConverter.class,
      description = "Finish a file of DIR at this size, such as 1000000 or 1GiB. Default: 128MiB.")
  private @Nullable Long rotationBytes;

  @Option(
      names = "--rotate-interval",
      paramLabel = "TIME",
      converter = DurationConverter.class,
      description =
          "Finish a file of DIR this long after its first row, such as 30s or 1h. Default: 1m.")
  private @Nullable Duration rotationInterval;

  @Option(
      names = "--first-offset",
      paramLabel = "N",
      description =
          "State that you have the results below N, and start a new file there. Pass it once,"
              + " when an error asks for it.")
  private @Nullable Long firstOffset;

  @Option(
      names = "--commit-on-read",
      description =
          "On a pipe, commit the rows that its reader has read. They are lost if it fails before"
              + " it stores them. Default: commit nothing on a pipe.")
  private boolean commitsOnRead;

  void validateOptions() {
    if (file != null && directory != null) {
      throw createUsageException("pass either --output or --output-directory");
    }
    if (directory == null && (rotationBytes != null || rotationInterval != null)) {
      throw createUsageException("--rotate-bytes and --rotate-interval need --output-directory");
    }
    if (rotationInterval != null && rotationInterval.isZero()) {
      throw createUsageException("--rotate-interval must be at least 1s");
    }
    if (firstOffset != null && directory == null && (getFile() == null || isDevice())) {
      throw createUsageException(
          "--first-offset needs --output-directory, or a regular file as --output");
    }
    if (file != null && Files.isDirectory(file)) {
      throw new IllegalArgumentException(
          "--output %s is a directory; pass it as --output-directory".formatted(file));
    }
    if (file != null && !isDevice() && file.toString().endsWith(".gz")) {
      throw new IllegalArgumentException(
          "--output %s: results are written uncompressed; choose a name without .gz"
              .formatted(file));
    }
    if (directory != null && Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new IllegalArgumentException(
          "--output-directory %s is not a directory".formatted(directory));
    }
  }

  /** Returns null for standard output and for a directory. */
  @Nullable Path getFile() {
    return file == null || file.toString().equals("-") ? null : file;
  }

  /** Returns whether {@link #getFile} is a device or a named pipe. */
  boolean isDevice() {
    return file != null && Files.exists(file) && !Files.isRegularFile(file);
  }

  @Nullable Path getDirectory() {
    return directory;
  }

  boolean commitsOnRead() {
    return commitsOnRead;
  }

  @Nullable Long getFirstOffset() {
    return firstOffset;
  }

  RotationLimits getRotationLimits() {
    return new RotationLimits(
        Objects.requireNonNullElse(rotationBytes, DEFAULT_ROTATION_BYTES),
        Objects.requireNonNullElse(rotationInterval, DEFAULT_ROTATION_INTERVAL));
  }

  private ParameterException createUsageException(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  static final class ByteCountConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
      try {
        return SettingsFormat.parseByteCount(text);
      } catch (IllegalArgumentException _) {
        throw new TypeConversionException(
            "'%s' is not a positive integer, optionally followed by KiB, MiB, GiB or TiB"
                .formatted(text));
      }
    }
  }
}

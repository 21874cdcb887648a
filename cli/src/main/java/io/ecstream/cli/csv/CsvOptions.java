package io.ecstream.cli.csv;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin for the properties of an input CSV that its content does not always determine. */
public final class CsvOptions {
  @Option(
      names = "--decimal-mark",
      paramLabel = "point|comma",
      description = "The decimal mark of the input CSV. Default: detected from the first rows.")
  @Nullable DecimalMark decimalMark;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "The encoding of an input CSV without a byte-order mark. Default: UTF-8.")
  Charset encoding = StandardCharsets.UTF_8;
}

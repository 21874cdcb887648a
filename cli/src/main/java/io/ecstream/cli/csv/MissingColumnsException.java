package io.ecstream.cli.csv;

import com.google.common.base.Ascii;
import java.util.List;

/** The header, or the line that is most like one, lacks required columns. */
public final class MissingColumnsException extends CsvException {
  private static final long serialVersionUID = 1;
  private static final int MAX_LISTED_CHARS = 1500;

  MissingColumnsException(CsvHeader header, List<String> missingNames) {
    super(
        header.inputName(),
        header.line(),
        "the header lacks the column%s %s; it has %s"
            .formatted(
                missingNames.size() == 1 ? "" : "s",
                joinNames(missingNames),
                joinNames(header.names())));
  }

  private static String joinNames(List<String> names) {
    return Ascii.truncate(String.join(", ", names), MAX_LISTED_CHARS, "...");
  }
}

package io.ecstream.cli.replay;

import com.google.common.base.Splitter;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The syntax {@code EPOCH[,EPOCH@COUNT]...} of the option --input-epoch. */
final class InputEpochs {
  private static final Pattern ENTRY = Pattern.compile("(\\d{1,18})(?:@(\\d{1,18}))?");

  private InputEpochs() {}

  /** Returns the job epochs under which an input was sent, by the index of their first event. */
  static NavigableMap<Long, Long> parseEpochs(String text) {
    NavigableMap<Long, Long> epochs = new TreeMap<>();
    for (String entry : Splitter.on(',').split(text)) {
      Matcher matcher = ENTRY.matcher(entry);
      if (!matcher.matches() || epochs.isEmpty() != (matcher.group(2) == null)) {
        throw new IllegalArgumentException(
            "--input-epoch is '%s'; expected an epoch, and ,EPOCH@COUNT for each restart"
                .formatted(text));
      }
      long eventIndex = epochs.isEmpty() ? 0 : Long.parseLong(matcher.group(2));
      epochs.put(eventIndex, Long.parseLong(matcher.group(1)));
    }
    return epochs;
  }
}

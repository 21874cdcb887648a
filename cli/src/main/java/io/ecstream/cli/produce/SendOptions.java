package io.ecstream.cli.produce;

import picocli.CommandLine.Option;

/** The mixin that overrides the checks against duplicate and partly written events. */
final class SendOptions {
  @Option(
      names = "--skip-committed",
      description =
          "Skip as many events as are committed, even if they have changed, and send the rest.")
  boolean skipsChangedEvents;

  @Option(
      names = "--accept-unterminated-line",
      description = "Send a last line that has no line break, even if it may be partly written.")
  boolean acceptsUnterminatedLine;

  static SendOptions createForCompleteInput() {
    SendOptions options = new SendOptions();
    options.acceptsUnterminatedLine = true;
    return options;
  }
}

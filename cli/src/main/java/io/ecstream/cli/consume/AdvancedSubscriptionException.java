package io.ecstream.cli.consume;

/** An intact output ends below the last commit, so another reader has advanced the subscription. */
final class AdvancedSubscriptionException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  /** The offset after the output's last row. */
  final long endOffset;

  AdvancedSubscriptionException(String message, long endOffset) {
    super(message);
    this.endOffset = endOffset;
  }
}

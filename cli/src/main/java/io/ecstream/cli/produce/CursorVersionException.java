package io.ecstream.cli.produce;

import io.ecstream.client.ProducerInspector.CommittedState;

/** A nonempty cursor has a format that this release cannot read. */
final class CursorVersionException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  CursorVersionException(CommittedState state) {
    super(
        "producer '%s' has a cursor of format version %d (%d bytes), which this release of produce cannot read, so it is unknown which events are committed. Nothing was sent. Continue with the release or program that wrote the cursor"
            .formatted(
                state.producerId(),
                Byte.toUnsignedInt(state.cursor().byteAt(0)),
                state.cursor().size()));
  }
}

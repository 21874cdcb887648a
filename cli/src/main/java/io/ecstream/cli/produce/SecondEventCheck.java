package io.ecstream.cli.produce;

import io.ecstream.client.ProducerInspector.CommittedState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Looks up and records the second event of an input whose producer id was selected by the first
 * event alone, as for a pipe whose first row is sent before the second arrives.
 */
final class SecondEventCheck {
  private final InputIndex index;
  private final String inputName;
  private final String producerId;
  private boolean isPending;

  /** Does nothing unless {@code isPending}. */
  SecondEventCheck(InputIndex index, String inputName, String producerId, boolean isPending) {
    this.index = index;
    this.inputName = inputName;
    this.producerId = producerId;
    this.isPending = isPending;
  }

  /** Call this after events are taken from {@code position}, and before they are sent. */
  void checkTakenEvents(InputPosition position) throws InterruptedException {
    LeadingEvent event = position.getSecondEvent();
    if (!isPending || event == null) {
      return;
    }
    isPending = false;
    try {
      for (CommittedState other : index.fetchProducers(null, List.of(event))) {
        if (!other.producerId().equals(producerId)) {
          throw new IllegalArgumentException(
              "the second event of %1$s is a leading event of the %2$d that producer '%3$s' has committed, but the first differs. Only the first was sent, by producer '%4$s'. If it is the same input with corrected values, pass --skip-committed --producer-id %3$s; to send the rest as new events, pass --producer-id %4$s"
                  .formatted(inputName, other.committedSequence(), other.producerId(), producerId));
        }
      }
      index.commitInput(null, event, producerId);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

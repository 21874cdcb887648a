package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.producer.LegacyInputMarker;
import io.ecstream.client.ProducerInspector;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.EventColumns;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Derives the producer id of an input from its leading events, which are the first one or two.
 *
 * <p>The id is the hash of the first event without its label and sample weight. The second event
 * has an alias for that id in {@link InputAliases}. So an input is still recognized after its
 * labels are corrected, a feature column is deleted, or its first row is changed, removed or
 * preceded by a new one.
 *
 * <p>Release 0.2.0 stored ids that include the label and the sample weight, and added -2, -3 and so
 * on for further inputs with the same first event. These ids are resumed, but not created.
 */
final class DefaultProducerIds {
  static final int LEADING_EVENT_COUNT = 2;

  private DefaultProducerIds() {}

  /** Returns the ids of the inputs that share a leading event, or else the unused id. */
  static List<CommittedState> fetchCandidates(
      ProducerInspector inspector, InputAliases aliases, List<LeadingEvent> leadingEvents)
      throws InterruptedException {
    EventColumns firstEvent = leadingEvents.getFirst().hashedColumns();
    Set<String> baseIds = new LinkedHashSet<>();
    baseIds.add(formatId(PrefixDigest.hashEvents(firstEvent)));
    baseIds.add(formatId(PrefixDigest.hashEvents(replaceLabel(firstEvent, 0).build())));
    baseIds.add(formatId(PrefixDigest.hashEvents(replaceLabel(firstEvent, 1).build())));
    for (LeadingEvent event : leadingEvents) {
      baseIds.add(deriveId(event.hashedColumns()));
      baseIds.addAll(aliases.fetchProducerIds(event));
    }
    List<CommittedState> candidates = new ArrayList<>();
    for (String baseId : baseIds) {
      CommittedState state = inspector.fetchState(baseId);
      for (int ordinal = 2; state.committedSequence() > 0; ordinal++) {
        candidates.add(state);
        state = inspector.fetchState(baseId + "-" + ordinal);
      }
    }
    return candidates.isEmpty()
        ? List.of(new CommittedState(deriveId(firstEvent), 0, ByteString.EMPTY))
        : List.copyOf(candidates);
  }

  private static String deriveId(EventColumns event) {
    return formatId(hashWithoutLabel(event));
  }

  /** The hash also omits the sample weight. */
  static ByteString hashWithoutLabel(EventColumns event) {
    return PrefixDigest.hashEvents(replaceLabel(event, Double.NaN).clearSampleWeights().build());
  }

  private static EventColumns.Builder replaceLabel(EventColumns event, double label) {
    return event.toBuilder().setLabels(ByteString.copyFrom(LittleEndian.encodeDoubles(label)));
  }

  static String formatId(ByteString hash) {
    return LegacyInputMarker.CSV_ID_PREFIX + HexFormat.of().formatHex(hash.toByteArray());
  }
}

package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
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
 * names an alias, whose cursor holds that id. So an input is still recognized after its labels are
 * corrected, or its first row is changed, removed or preceded by a new one.
 *
 * <p>Release 0.2.0 stored ids that include the label and the sample weight, and added -2, -3 and so
 * on for further inputs with the same first event. These ids are resumed, but not created.
 */
final class DefaultProducerIds {
  static final int LEADING_EVENT_COUNT = 2;

  private static final ByteString ALIAS_FORMAT_VERSION = ByteString.copyFrom(new byte[] {5});

  private DefaultProducerIds() {}

  /** Returns the ids of the inputs that share a leading event, or else the unused id. */
  static List<CommittedState> fetchCandidates(
      ProducerInspector inspector, List<EventColumns> leadingEvents) throws InterruptedException {
    EventColumns firstEvent = leadingEvents.getFirst();
    Set<String> baseIds = new LinkedHashSet<>();
    baseIds.add(formatId(firstEvent));
    baseIds.add(formatId(replaceLabel(firstEvent, 0).build()));
    baseIds.add(formatId(replaceLabel(firstEvent, 1).build()));
    for (EventColumns event : leadingEvents) {
      baseIds.add(deriveId(event));
      ByteString alias = inspector.fetchState(deriveAliasId(event)).cursor();
      if (alias.startsWith(ALIAS_FORMAT_VERSION)) {
        baseIds.add(alias.substring(ALIAS_FORMAT_VERSION.size()).toStringUtf8());
      }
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

  /** Stores {@code producerId} as the cursor of the alias of {@code secondEvent}. */
  static void commitAlias(ClientConfig config, EventColumns secondEvent, String producerId)
      throws InterruptedException {
    try (Producer alias = Producer.open(config, deriveAliasId(secondEvent))) {
      alias.commitCursor(ALIAS_FORMAT_VERSION.concat(ByteString.copyFromUtf8(producerId)));
    }
  }

  private static String deriveAliasId(EventColumns event) {
    return deriveId(event) + "-alias";
  }

  private static String deriveId(EventColumns event) {
    return formatId(replaceLabel(event, Double.NaN).clearSampleWeights().build());
  }

  private static EventColumns.Builder replaceLabel(EventColumns event, double label) {
    return event.toBuilder().setLabels(ByteString.copyFrom(LittleEndian.encodeDoubles(label)));
  }

  private static String formatId(EventColumns event) {
    return "csv-" + HexFormat.of().formatHex(PrefixDigest.hashEvents(event).toByteArray());
  }
}

package io.ecstream.cli.produce;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.ecstream.cli.producer.LegacyInputMarker;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerFencedException;
import io.ecstream.client.ProducerInspector;
import io.ecstream.client.ProducerInspector.CommittedState;
import io.grpc.Status;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Maps the path and the leading events of an input to the producer ids that have sent them. The
 * entries are the cursors of producer ids without events; docs/formats.md has their formats.
 *
 * <p>The first event determines the id, and the second has an alias for it. The key of an alias is
 * the event's stream and id, because a job update can remove any feature. Inputs whose event ids
 * restart share a key, so its value is an append-only list of pages. Release 0.3.0 finds an input
 * only by these two, so they are also written for an input that has a path.
 */
record InputIndex(ClientConfig config, ProducerInspector inspector) {
  private record Alias(String producerId, EventFingerprint fingerprint) {}

  private static final ByteString ALIAS_FORMAT_VERSION = ByteString.copyFrom(new byte[] {7});
  private static final ByteString PATH_FORMAT_VERSION = ByteString.copyFrom(new byte[] {10});
  private static final long FIRST_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 5_000;

  /** Returns the ids with committed events whose input had {@code realPath} or a leading event. */
  List<CommittedState> fetchProducers(@Nullable Path realPath, List<LeadingEvent> leadingEvents)
      throws IOException, InterruptedException {
    Set<String> baseIds = new LinkedHashSet<>(leadingEvents.getFirst().deriveLabelledIds());
    for (LeadingEvent event : leadingEvents) {
      baseIds.add(event.deriveProducerId());
      baseIds.addAll(fetchAliasIds(event));
    }
    Set<CommittedState> producers = new LinkedHashSet<>();
    fetchPathProducer(realPath).ifPresent(producers::add);
    for (String baseId : baseIds) {
      // Release 0.2.0 appended -2, -3 and so on for further inputs with the same first event.
      CommittedState state = fetchExisting(baseId);
      for (int ordinal = 2; state.committedSequence() > 0; ordinal++) {
        producers.add(state);
        state = fetchExisting(baseId + "-" + ordinal);
      }
    }
    return producers.stream().filter(state -> state.committedSequence() > 0).toList();
  }

  /** Returns the id that last sent {@code realPath}. */
  Optional<CommittedState> fetchPathProducer(@Nullable Path realPath) throws InterruptedException {
    ByteString producerId =
        realPath == null
            ? ByteString.EMPTY
            : readEntry(fetchExisting(derivePathId(realPath)), PATH_FORMAT_VERSION);
    return producerId.isEmpty()
        ? Optional.empty()
        : Optional.of(fetchExisting(producerId.toStringUtf8()));
  }

  /** Returns whether {@code producerId} has sent the stream and id of a leading event. */
  boolean hasLeadingEventId(String producerId, List<LeadingEvent> leadingEvents)
      throws IOException, InterruptedException {
    for (LeadingEvent event : leadingEvents) {
      if (fetchAliases(event).stream().anyMatch(alias -> alias.producerId().equals(producerId))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code producerId} has sent one of {@code leadingEvents}. */
  boolean hasLeadingEvent(String producerId, List<LeadingEvent> leadingEvents)
      throws IOException, InterruptedException {
    return fetchProducers(null, leadingEvents).stream()
        .anyMatch(state -> state.producerId().equals(producerId));
  }

  /** Returns whether the cluster has inputs of release 0.2.0, which have no alias. */
  boolean hasLegacyInputs() throws InterruptedException {
    CommittedState marker = fetchUnlessDeleted(LegacyInputMarker.PRODUCER_ID);
    if (marker == null || marker.cursor().isEmpty()) {
      return false;
    }
    // The sources also report a cursor for an unused marker, which must exist to be deleted.
    updateCursor(marker.producerId(), _ -> marker.cursor());
    return true;
  }

  /** Maps {@code realPath} and the leading events to {@code producerId}. */
  void commitInput(@Nullable Path realPath, List<LeadingEvent> leadingEvents, String producerId)
      throws IOException, InterruptedException {
    if (!leadingEvents.getFirst().deriveProducerId().equals(producerId)) {
      commitAlias(leadingEvents.getFirst(), producerId);
    }
    commitInput(realPath, leadingEvents.getLast(), producerId);
  }

  /** Maps {@code realPath} and {@code event} to {@code producerId}. */
  void commitInput(@Nullable Path realPath, LeadingEvent event, String producerId)
      throws IOException, InterruptedException {
    commitAlias(event, producerId);
    ByteString cursor = PATH_FORMAT_VERSION.concat(ByteString.copyFromUtf8(producerId));
    if (realPath != null && !fetchExisting(derivePathId(realPath)).cursor().equals(cursor)) {
      updateCursor(derivePathId(realPath), _ -> cursor);
    }
  }

  private void commitAlias(LeadingEvent event, String producerId)
      throws IOException, InterruptedException {
    ByteString.Output bytes = ByteString.newOutput();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeUTF(producerId);
    event.fingerprint().writeFields(output);
    ByteString entry = bytes.toByteString();
    for (int pageIndex = 0; ; pageIndex++) {
      CommittedState page = fetchUnlessDeleted(event.deriveAliasPageId(pageIndex));
      if (page == null) {
        continue;
      }
      boolean exists =
          parseAliases(page).stream()
              .anyMatch(
                  alias -> alias.producerId().equals(producerId) && isExactMatch(alias, event));
      if (exists
          || (appendEntry(page.cursor(), entry).endsWith(entry)
              && updateCursor(page.producerId(), cursor -> appendEntry(cursor, entry))
                  .endsWith(entry))) {
        return;
      }
    }
  }

  /** Returns the producer ids of the inputs that had {@code event}, exact matches first. */
  List<String> fetchAliasIds(LeadingEvent event) throws IOException, InterruptedException {
    List<String> producerIds = new ArrayList<>();
    for (Alias alias : fetchAliases(event)) {
      if (alias.fingerprint().matchesEvent(event.fingerprint())) {
        producerIds.add(isExactMatch(alias, event) ? 0 : producerIds.size(), alias.producerId());
      }
    }
    return producerIds;
  }

  /** Returns the aliases of all events with the stream and id of {@code event}. */
  private List<Alias> fetchAliases(LeadingEvent event) throws IOException, InterruptedException {
    List<Alias> aliases = new ArrayList<>();
    for (int pageIndex = 0; ; pageIndex++) {
      CommittedState page = fetchUnlessDeleted(event.deriveAliasPageId(pageIndex));
      if (page == null) {
        continue;
      }
      if (page.cursor().isEmpty()) {
        return aliases;
      }
      aliases.addAll(parseAliases(page));
    }
  }

  /** Returns the new cursor. Fencing makes the read and the write atomic. */
  ByteString updateCursor(String producerId, UnaryOperator<ByteString> update)
      throws InterruptedException {
    long backoffMillis = FIRST_BACKOFF_MILLIS;
    while (true) {
      try (Producer writer = Producer.open(config, producerId)) {
        ByteString cursor = update.apply(writer.getCursor());
        writer.commitCursor(cursor);
        return cursor;
      } catch (ProducerFencedException _) {
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis));
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
      }
    }
  }

  /** Returns {@code page} unchanged if it is full. */
  private static ByteString appendEntry(ByteString page, ByteString entry) {
    ByteString extended = (page.isEmpty() ? ALIAS_FORMAT_VERSION : page).concat(entry);
    return extended.size() <= Producer.MAX_CURSOR_BYTES ? extended : page;
  }

  private static boolean isExactMatch(Alias alias, LeadingEvent event) {
    return alias.fingerprint().eventHash().equals(event.fingerprint().eventHash());
  }

  private CommittedState fetchExisting(String producerId) throws InterruptedException {
    CommittedState state = fetchUnlessDeleted(producerId);
    if (state == null) {
      throw new IllegalArgumentException(
          "an input with this path or one of these first two events was sent, and its producer id '%1$s' was deleted, so the events cannot be compared. Nothing was sent. To send all of the input as new events, pass an unused --producer-id, or run 'ecstream producer delete --allow-reuse %1$s'"
              .formatted(producerId));
    }
    return state;
  }

  @Nullable CommittedState fetchUnlessDeleted(String producerId) throws InterruptedException {
    try {
      return inspector.fetchState(producerId);
    } catch (ClientException e) {
      if (Status.fromThrowable(e).getCode() == Status.Code.NOT_FOUND) {
        return null;
      }
      throw e;
    }
  }

  private static List<Alias> parseAliases(CommittedState page) throws IOException {
    List<Alias> aliases = new ArrayList<>();
    DataInputStream input = new DataInputStream(readEntry(page, ALIAS_FORMAT_VERSION).newInput());
    while (input.available() > 0) {
      aliases.add(new Alias(input.readUTF(), EventFingerprint.readFields(input)));
    }
    return aliases;
  }

  /** Returns the cursor of {@code state} without its format version; empty if it has none. */
  static ByteString readEntry(CommittedState state, ByteString formatVersion) {
    ByteString cursor = state.cursor();
    if (!cursor.isEmpty() && !cursor.startsWith(formatVersion)) {
      throw new CursorVersionException(state);
    }
    return cursor.isEmpty() ? cursor : cursor.substring(formatVersion.size());
  }

  private static String derivePathId(Path realPath) {
    String hash =
        Hashing.sha256().hashString(realPath.toString(), StandardCharsets.UTF_8).toString();
    return LegacyInputMarker.CSV_ID_PREFIX
        + "path-"
        + hash.substring(0, 2 * PrefixDigest.HASH_BYTES);
  }
}

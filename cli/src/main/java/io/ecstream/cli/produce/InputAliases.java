package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.cli.producer.LegacyInputMarker;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerFencedException;
import io.ecstream.client.ProducerInspector;
import io.grpc.Status;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * An index from an event to the producer id of the input that had it.
 *
 * <p>The key is the event's stream and id, because a job update can remove any feature. Inputs
 * whose event ids restart share a key, so its value is an append-only list of aliases. The pages of
 * the list are the cursors of producer ids without events; docs/formats.md has their format.
 */
record InputAliases(ClientConfig config, ProducerInspector inspector) {
  private record Alias(String producerId, EventFingerprint fingerprint) {}

  private static final ByteString FORMAT_VERSION = ByteString.copyFrom(new byte[] {7});
  private static final long FIRST_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 5_000;

  /** Returns the producer ids of the inputs that had {@code event}, exact matches first. */
  List<String> fetchProducerIds(LeadingEvent event) throws InterruptedException {
    List<String> producerIds = new ArrayList<>();
    for (int pageIndex = 0; ; pageIndex++) {
      ByteString page = fetchCursor(formatPageId(event, pageIndex));
      if (ByteString.EMPTY.equals(page)) {
        return producerIds;
      }
      for (Alias alias : parseAliases(page)) {
        if (alias.fingerprint().matchesEvent(event.fingerprint())) {
          producerIds.add(isExactMatch(alias, event) ? 0 : producerIds.size(), alias.producerId());
        }
      }
    }
  }

  /** Returns whether a job update has found inputs of release 0.2.0, which have no alias. */
  boolean hasLegacyInputs() throws InterruptedException {
    ByteString marker = fetchCursor(LegacyInputMarker.PRODUCER_ID);
    return marker != null && !marker.isEmpty();
  }

  /** Adds an alias from {@code event} to {@code producerId}, unless it exists. */
  void commitAlias(LeadingEvent event, String producerId) throws IOException, InterruptedException {
    ByteString.Output bytes = ByteString.newOutput();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeUTF(producerId);
    event.fingerprint().writeFields(output);
    ByteString entry = bytes.toByteString();
    for (int pageIndex = 0; ; pageIndex++) {
      String pageId = formatPageId(event, pageIndex);
      ByteString page = fetchCursor(pageId);
      boolean exists =
          parseAliases(page).stream()
              .anyMatch(
                  alias -> alias.producerId().equals(producerId) && isExactMatch(alias, event));
      if (exists || (page != null && canAppend(page, entry) && tryAppend(pageId, entry))) {
        return;
      }
    }
  }

  /** Returns false if the page has become full. Fencing makes the read and the write atomic. */
  private boolean tryAppend(String pageId, ByteString entry) throws InterruptedException {
    long backoffMillis = FIRST_BACKOFF_MILLIS;
    while (true) {
      try (Producer writer = Producer.open(config, pageId)) {
        ByteString page = writer.getCursor();
        if (!canAppend(page, entry)) {
          return false;
        }
        writer.commitCursor((page.isEmpty() ? FORMAT_VERSION : page).concat(entry));
        return true;
      } catch (ProducerFencedException _) {
        Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis));
        backoffMillis = Math.min(2 * backoffMillis, MAX_BACKOFF_MILLIS);
      }
    }
  }

  private static boolean canAppend(ByteString page, ByteString entry) {
    return page.isEmpty()
        || (page.startsWith(FORMAT_VERSION)
            && page.size() + entry.size() <= Producer.MAX_CURSOR_BYTES);
  }

  private static boolean isExactMatch(Alias alias, LeadingEvent event) {
    return alias.fingerprint().eventHash().equals(event.fingerprint().eventHash());
  }

  /** Returns null if {@code producer delete} has deleted {@code producerId}. */
  private @Nullable ByteString fetchCursor(String producerId) throws InterruptedException {
    try {
      return inspector.fetchState(producerId).cursor();
    } catch (ClientException e) {
      if (Status.fromThrowable(e).getCode() == Status.Code.NOT_FOUND) {
        return null;
      }
      throw e;
    }
  }

  private static List<Alias> parseAliases(@Nullable ByteString page) {
    List<Alias> aliases = new ArrayList<>();
    if (page != null && page.startsWith(FORMAT_VERSION)) {
      try (DataInputStream input =
          new DataInputStream(page.substring(FORMAT_VERSION.size()).newInput())) {
        while (input.available() > 0) {
          aliases.add(new Alias(input.readUTF(), EventFingerprint.readFields(input)));
        }
      } catch (IOException e) {
        throw new UncheckedIOException("an alias cursor is malformed; pass --producer-id", e);
      }
    }
    return aliases;
  }

  private static String formatPageId(LeadingEvent event, int pageIndex) {
    ByteString key =
        DefaultProducerIds.hashWithoutLabel(
            event.hashedColumns().toBuilder().clearFeatures().build());
    return DefaultProducerIds.formatId(key) + "-aliases-" + pageIndex;
  }
}

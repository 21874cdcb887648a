package io.ecstream.cli.produce;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.ecstream.cli.index.InputProgress;
import io.ecstream.cli.index.ProducerStates;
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
 * Maps the path and the first event of an input to the producer ids that have sent them. The
 * entries are the cursors of producer ids without events; docs/internals/formats.md has their
 * formats.
 *
 * <p>The first event determines the id. If it was corrected, it has an alias for that id. The key
 * of an alias is the event's stream and id, which several inputs can share, so its value is an
 * append-only list of pages.
 *
 * @param idPrefix the start of every producer id that {@code produce} derives
 */
record InputRegistry(ClientConfig config, ProducerInspector inspector, String idPrefix)
    implements ProducerStates {
  private record Alias(String producerId, ByteString eventHash) {}

  private static final ByteString ALIAS_FORMAT_VERSION = ByteString.copyFrom(new byte[] {7});
  private static final ByteString PATH_FORMAT_VERSION = ByteString.copyFrom(new byte[] {10});
  private static final long FIRST_BACKOFF_MILLIS = 50;
  private static final long MAX_BACKOFF_MILLIS = 5_000;

  InputRegistry(ClientConfig config, ProducerInspector inspector) {
    this(config, inspector, ProducerIdPrefix.selectPrefix(config));
  }

  /** Returns the ids with committed events whose input had {@code realPath} or that first event. */
  List<CommittedState> fetchProducers(@Nullable Path realPath, FirstEvent firstEvent)
      throws IOException, InterruptedException {
    Set<String> baseIds = new LinkedHashSet<>(firstEvent.deriveLabelledIds(idPrefix));
    baseIds.add(firstEvent.deriveProducerId(idPrefix));
    baseIds.addAll(fetchAliasIds(firstEvent));
    Set<CommittedState> producers = new LinkedHashSet<>();
    fetchPathProducer(realPath).ifPresent(producers::add);
    for (String baseId : baseIds) {
      // Further inputs with the same first event have the suffixes -2, -3 and so on.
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

  @Override
  public @Nullable InputProgress fetchProgress(String producerId) throws InterruptedException {
    CommittedState state = fetchUnlessDeleted(producerId);
    return state == null ? null : InputCursor.parseCursor(state).progress();
  }

  @Override
  public @Nullable InputProgress fetchFinalProgress(String producerId) throws InterruptedException {
    return new BoundaryPages(this).getFinalProgress(producerId);
  }

  @Override
  public void fenceProducer(String producerId) throws InterruptedException {
    Producer.open(config, producerId).close();
  }

  /** Maps {@code realPath} and {@code firstEvent} to {@code producerId}. */
  void commitInput(@Nullable Path realPath, FirstEvent firstEvent, String producerId)
      throws IOException, InterruptedException {
    if (!producerId.startsWith(firstEvent.deriveProducerId(idPrefix))) {
      commitAlias(firstEvent, producerId);
    }
    ByteString cursor = PATH_FORMAT_VERSION.concat(ByteString.copyFromUtf8(producerId));
    if (realPath != null && !fetchExisting(derivePathId(realPath)).cursor().equals(cursor)) {
      updateCursor(derivePathId(realPath), _ -> cursor);
    }
  }

  private void commitAlias(FirstEvent event, String producerId)
      throws IOException, InterruptedException {
    ByteString.Output bytes = ByteString.newOutput();
    DataOutputStream output = new DataOutputStream(bytes);
    output.writeUTF(producerId);
    output.writeInt(0);
    event.computeHash().writeTo(output);
    output.writeByte(0);
    ByteString entry = bytes.toByteString();
    for (int pageIndex = 0; ; pageIndex++) {
      CommittedState page = fetchUnlessDeleted(event.deriveAliasPageId(idPrefix, pageIndex));
      if (page == null) {
        continue;
      }
      if (parseAliases(page).contains(new Alias(producerId, event.computeHash()))
          || (appendEntry(page.cursor(), entry).endsWith(entry)
              && updateCursor(page.producerId(), cursor -> appendEntry(cursor, entry))
                  .endsWith(entry))) {
        return;
      }
    }
  }

  /** Returns the producer ids for which {@code event} has an alias. */
  List<String> fetchAliasIds(FirstEvent event) throws IOException, InterruptedException {
    List<String> producerIds = new ArrayList<>();
    for (int pageIndex = 0; ; pageIndex++) {
      CommittedState page = fetchUnlessDeleted(event.deriveAliasPageId(idPrefix, pageIndex));
      if (page == null) {
        continue;
      }
      if (page.cursor().isEmpty()) {
        return producerIds;
      }
      parseAliases(page).stream()
          .filter(alias -> alias.eventHash().equals(event.computeHash()))
          .forEach(alias -> producerIds.add(alias.producerId()));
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

  private CommittedState fetchExisting(String producerId) throws InterruptedException {
    CommittedState state = fetchUnlessDeleted(producerId);
    if (state == null) {
      throw new IllegalArgumentException(
          "an input with this path or first event was sent, and its producer id '%1$s' was deleted, so the events cannot be compared. Nothing was sent. To send all of the input as new events, pass an unused --producer-id, or run 'ecstream producer delete --allow-reuse %1$s'"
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
      String producerId = input.readUTF();
      input.skipNBytes(Integer.BYTES);
      aliases.add(
          new Alias(producerId, ByteString.copyFrom(input.readNBytes(PrefixDigest.HASH_BYTES))));
      input.skipNBytes((long) input.readUnsignedByte() * Long.BYTES);
    }
    return aliases;
  }

  /** Returns the cursor of {@code state} without its format version; empty if it has none. */
  private static ByteString readEntry(CommittedState state, ByteString formatVersion) {
    ByteString cursor = state.cursor();
    if (!cursor.isEmpty() && !cursor.startsWith(formatVersion)) {
      throw new CursorVersionException(state);
    }
    return cursor.isEmpty() ? cursor : cursor.substring(formatVersion.size());
  }

  private String derivePathId(Path realPath) {
    String hash =
        Hashing.sha256().hashString(realPath.toString(), StandardCharsets.UTF_8).toString();
    return idPrefix + "path-" + hash.substring(0, 2 * PrefixDigest.HASH_BYTES);
  }
}

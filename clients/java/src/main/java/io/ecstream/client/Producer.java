package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.Cursors;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.JobDescription;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends events exactly once and in order. Thread-safe.
 *
 * <p>Each accepted event gets the next sequence number of the producer id, and is retried through
 * refusals and failovers until it is committed. Invalid events throw {@link InvalidEventException},
 * and then nothing of that call is accepted.
 *
 * <p>A future completes with the sequence number that follows its last event, once that event and
 * all before it are committed. It fails only if the producer stops permanently, with {@link
 * ProducerFencedException}, {@link UnknownOutcomeException} or another {@link ClientException},
 * which later calls throw too. Futures complete in order on the I/O thread, so callbacks must not
 * block. A process's producers share those threads, and their connections too if they have the same
 * {@link ClientConfig} object; see {@link ProducerOptions#maxConnectionCount}.
 */
public final class Producer implements AutoCloseable {
  public static final int MAX_CURSOR_BYTES = Cursors.MAX_BYTES;

  private final ProducerChannels shared;
  private final NodeChannels channels;
  private final Duration timeout;
  private final JobDescription job;
  private final EventValidator validator;
  private final ProducerOwner owner;
  private final ProduceSession session;
  private final SendWindow window;
  private final Object closeLock = new Object();
  private boolean isDisconnected;
  private @Nullable ClientException verificationFailure;

  private Producer(
      ProducerChannels shared,
      Duration timeout,
      JobDescription job,
      ProducerOwner owner,
      ProduceSession session) {
    this.shared = shared;
    this.channels = shared.getChannels();
    this.timeout = timeout;
    this.job = job;
    this.validator = new EventValidator(job);
    this.owner = owner;
    this.session = session;
    this.window = session.getWindow();
  }

  /** Opens {@code producerId} with the default options. */
  public static Producer open(ClientConfig config, String producerId) throws InterruptedException {
    return open(config, producerId, ProducerOptions.DEFAULTS);
  }

  /**
   * Opens {@code producerId}, which fences every earlier instance of it. To resume their input,
   * continue from {@link #getCommittedSequence} or {@link #getCursor}.
   */
  public static Producer open(ClientConfig config, String producerId, ProducerOptions options)
      throws InterruptedException {
    ProducerChannels shared =
        ProducerChannels.acquireChannels(config, options.maxConnectionCount());
    NodeChannels channels = shared.getChannels();
    try {
      int preferredIndex =
          Objects.requireNonNullElse(
              options.preferredSourceIndex(),
              ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE));
      UnaryCaller caller =
          new UnaryCaller(channels, config.timeout(), preferredIndex % channels.getNodeCount());
      JobDescription job = caller.callMethod(IngestGrpc.getGetJobMethod(), options.job());
      ProducerOwner owner = new ProducerOwner(caller, producerId);
      ProduceRequest template =
          owner.openEpoch().toBuilder().setJobEpoch(job.getJobEpoch()).build();
      Supplier<ProduceSession> startSession =
          () -> {
            ProduceSession session =
                new ProduceSession(
                    shared,
                    owner,
                    template,
                    job.getMaxRequestEvents(),
                    options.maxWindowBytes(),
                    preferredIndex);
            session.startCalls();
            return session;
          };
      ProduceSession session =
          CompletableFuture.supplyAsync(startSession, channels::execute).join();
      return new Producer(shared, config.timeout(), job, owner, session);
    } catch (RuntimeException | InterruptedException e) {
      shared.releaseChannels();
      throw e;
    }
  }

  /** Returns the features, in the order that events must have, and the loss. */
  public JobDescription getJob() {
    return job;
  }

  /** Returns the number of events known to be committed under this id, in all its instances. */
  public long getCommittedSequence() {
    return getStatus().committedSequence();
  }

  /** Returns the last cursor known to be committed; empty if there is none. */
  public ByteString getCursor() {
    return getStatus().cursor();
  }

  /** Returns the sequence number that the next event gets. */
  public long getNextSequence() {
    return window.getNextSequence();
  }

  public ProducerStatus getStatus() {
    return session.getStatus();
  }

  /** Copies and sends {@code event}, waiting while the window is full. */
  public CompletableFuture<Long> send(Event event) throws InterruptedException {
    channels.checkMayBlock();
    return window.addWhenFree(prepareEvent(event));
  }

  /** Like {@link #send(Event)}, but accepts nothing and returns empty if the window is full. */
  public Optional<CompletableFuture<Long>> trySend(Event event) {
    return window.addIfFree(prepareEvent(event));
  }

  /**
   * Packs and sends {@code events}, waiting while the window is full. They are cut into requests of
   * at most {@code max_request_events}, each of which commits by itself.
   */
  public CompletableFuture<Long> send(EventColumns events) throws InterruptedException {
    return send(events, eventCount -> null);
  }

  /**
   * Sends {@code events} and commits {@code cursor} with their last request. The requests before it
   * repeat the previous cursor, so after a crash the committed sequence, which is exact, can be
   * ahead of the committed cursor.
   */
  public CompletableFuture<Long> send(EventColumns events, ByteString cursor)
      throws InterruptedException {
    return send(events, eventCount -> eventCount == Columns.countEvents(events) ? cursor : null);
  }

  /**
   * Sends {@code events} with a cursor for each request.
   *
   * @param createCursor gets the number of {@code events} up to the end of a request, and returns
   *     the position in the input after them, or null to repeat the previous cursor
   */
  public CompletableFuture<Long> send(
      EventColumns events, IntFunction<@Nullable ByteString> createCursor)
      throws InterruptedException {
    channels.checkMayBlock();
    return window.addWhenFree(prepareColumns(events, createCursor));
  }

  /** Sends {@code request} and commits {@code cursor} with it. */
  public CompletableFuture<Long> send(PreparedRequest request, ByteString cursor)
      throws InterruptedException {
    channels.checkMayBlock();
    List<EncodedSlice> slices = List.of(request.createSlice(cursor));
    return window.addWhenFree(() -> window.addSlices(slices));
  }

  /**
   * Validates and packs up to {@code max_request_events} events. That is most of the cost of
   * sending, so several threads can prepare requests that one thread sends in order.
   */
  public PreparedRequest prepareRequest(EventColumns events) {
    validator.validateEvents(events);
    return new PreparedRequest(EventPacker.encodeRequest(events, job.getMaxRequestEvents()));
  }

  /**
   * Like {@link #send(EventColumns)}, but accepts nothing and returns empty if the window is full.
   */
  public Optional<CompletableFuture<Long>> trySend(EventColumns events) {
    return window.addIfFree(prepareColumns(events, eventCount -> null));
  }

  /**
   * Calls {@link #flush()} and then commits {@code cursor} without events, for an input whose
   * position has advanced past data that holds none.
   */
  public void commitCursor(ByteString cursor) throws InterruptedException {
    channels.checkMayBlock();
    Cursors.validateCursor(cursor);
    long sequence = window.addWhenFree(() -> window.replaceCursor(cursor));
    flush();
    OpenProducerResponse response = owner.updateCursor(sequence, cursor);
    if (!response.getIsOpened()) {
      if (sequence > 0 && response.getEpoch() <= session.getEpoch()) {
        // No later instance exists, and the acknowledged events may be gone.
        channels.executeAndWait(
            () ->
                session.stopWithUnknownOutcome(
                    "the cursor was not committed, and the producer id was deleted or restored from a backup"));
        window.throwIfFailed();
      }
      // The final sequence includes the requests that other threads have in flight.
      flush();
      throw new ProducerFencedException(owner.getProducerId(), getCommittedSequence());
    }
    channels.executeAndWait(() -> session.recordCursor(sequence, cursor));
  }

  /** Waits, without a timeout, until every event accepted so far is committed. */
  public void flush() throws InterruptedException {
    channels.checkMayBlock();
    window.flush(Long.MAX_VALUE);
  }

  /** Returns whether every event accepted so far was committed within {@code timeout}. */
  public boolean flush(Duration timeout) throws InterruptedException {
    channels.checkMayBlock();
    return window.flush(TimeUnit.NANOSECONDS.convert(timeout));
  }

  /** Calls {@link #close(Duration)} with {@link ClientConfig#timeout}. */
  @Override
  public void close() {
    close(timeout);
  }

  /**
   * Waits up to {@code flushTimeout} for the accepted events to commit, and disconnects. Every
   * call, also a repeated or concurrent one, returns normally only if all of them are committed.
   *
   * <p>If they were committed before the call, it asks the cluster whether a restore from a backup
   * has discarded any since. With a {@code flushTimeout} of zero, it does not ask.
   *
   * @throws UnknownOutcomeException if some are still unanswered, and their futures fail with it
   *     too; or if the cluster does not confirm the acknowledged ones
   * @throws ClientException if the producer failed with uncommitted events
   */
  public void close(Duration flushTimeout) {
    channels.checkMayBlock();
    window.close();
    boolean wasIdle = getCommittedSequence() == getNextSequence();
    try {
      window.awaitCommit(TimeUnit.NANOSECONDS.convert(flushTimeout));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    // A concurrent call waits for the first one.
    synchronized (closeLock) {
      if (!isDisconnected) {
        isDisconnected = true;
        long sequence = getCommittedSequence();
        if (wasIdle && sequence > 0 && flushTimeout.compareTo(Duration.ZERO) > 0) {
          verificationFailure = owner.verifySequence(sequence, flushTimeout).orElse(null);
        }
        disconnectSession();
      }
      window.throwIfIncomplete();
      if (verificationFailure != null) {
        throw verificationFailure.createCopy();
      }
    }
  }

  private void disconnectSession() {
    String problem = getStatus().problem();
    channels.executeAndWait(
        () -> {
          session.stopWithUnknownOutcome(
              "the producer was closed" + (problem.isEmpty() ? "" : " (" + problem + ")"));
          shared.removeSession(session);
        });
    owner.cancelCalls();
    shared.releaseChannels();
  }

  private Supplier<CompletableFuture<Long>> prepareEvent(Event event) {
    event.validateValues(validator);
    return () -> window.addEvent(event);
  }

  private Supplier<CompletableFuture<Long>> prepareColumns(
      EventColumns events, IntFunction<@Nullable ByteString> createCursor) {
    validator.validateColumns(events);
    List<EventColumns> slices = Columns.splitEvents(events, job.getMaxRequestEvents());
    if (slices.isEmpty()) {
      throw new InvalidEventException("events must hold at least 1 event");
    }
    List<EncodedSlice> encodedSlices = new ArrayList<>();
    int eventCount = 0;
    for (EventColumns slice : slices) {
      eventCount += Columns.countEvents(slice);
      ByteString cursor = createCursor.apply(eventCount);
      if (cursor != null) {
        Cursors.validateCursor(cursor);
      }
      encodedSlices.add(
          new EncodedSlice(EventPacker.encodeRequest(slice, job.getMaxRequestEvents()), cursor));
    }
    return () -> window.addSlices(encodedSlices);
  }
}

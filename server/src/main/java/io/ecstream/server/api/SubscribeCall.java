package io.ecstream.server.api;

import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.api.SubscriberBudget.Kind;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusException;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * A Subscribe call under a {@link SubscriberBudget}. The role thread sends and closes, and gRPC's
 * threads report the call's events.
 *
 * <p>A filtered call is written by {@code writer}, because one scan has a response for each of
 * thousands of calls. It is ready only while its earlier responses have nearly all reached the
 * socket, so a subscriber that stops reading holds about one response.
 */
final class SubscribeCall<RequestT, ResponseT>
    extends SimpleForwardingServerCall<RequestT, ResponseT> {
  /** The heap that gRPC and Netty take for a queued message. */
  private static final int RESPONSE_OVERHEAD_BYTES = 512;

  private final SubscriberBudget budget;
  private final Executor writer;
  private SubscribeRequest request = SubscribeRequest.getDefaultInstance();
  private @Nullable Kind kind;
  private Runnable drainHandler = () -> {};

  /** The call is refused, or gRPC has ended it. */
  private boolean isEnded;

  /** The bytes of a filtered call that wait for {@code writer}. */
  private long queuedBytes;

  /** The bytes that gRPC may hold beyond the units of the call. */
  private long writtenBytes;

  SubscribeCall(ServerCall<RequestT, ResponseT> call, SubscriberBudget budget, Executor writer) {
    super(call);
    this.budget = budget;
    this.writer = writer;
  }

  @Override
  public void sendMessage(ResponseT message) {
    SubscribeResponse response = (SubscribeResponse) message;
    Status admission = admitCall(response);
    if (!admission.isOk()) {
      super.close(admission, new Metadata());
    } else if (isEnded()) {
      return;
    } else if (isFiltered()) {
      int byteCount = response.getSerializedSize() + RESPONSE_OVERHEAD_BYTES;
      recordQueued(byteCount);
      writer.execute(
          () -> {
            delegate().sendMessage(message);
            recordWritten(byteCount);
          });
    } else {
      releaseSentBytes();
      super.sendMessage(message);
      recordOverflow(response.getSerializedSize());
    }
  }

  @Override
  public void close(Status status, Metadata trailers) {
    if (isFiltered()) {
      writer.execute(() -> delegate().close(status, trailers));
    } else if (!isEnded()) {
      super.close(status, trailers);
    }
  }

  @Override
  public synchronized boolean isReady() {
    return isFiltered()
        ? !isEnded && queuedBytes + writtenBytes < SubscriberBudget.MIN_RESPONSE_BYTES
        : super.isReady();
  }

  synchronized boolean isFiltered() {
    return kind == Kind.FILTERED;
  }

  synchronized void setRequest(SubscribeRequest newRequest) {
    request = newRequest;
  }

  /** {@code handler} runs on any thread when a filtered call becomes ready, and must not block. */
  synchronized void setDrainHandler(Runnable handler) {
    drainHandler = handler;
  }

  /** Returns the size at which the next response must end. */
  synchronized int getMaxResponseBytes() {
    return budget.getMaxResponseBytes(kind == null ? Kind.SMALL_BUFFER : kind);
  }

  /** Releases the written bytes once gRPC holds fewer than the threshold of the call. */
  synchronized void releaseSentBytes() {
    if (writtenBytes > 0 && (isEnded || delegate().isReady())) {
      boolean wasFull = isFiltered() && !isReady();
      setCharge(queuedBytes, 0);
      if (wasFull && isReady()) {
        drainHandler.run();
      }
    }
  }

  /** Call once, when gRPC has released the buffers of the call. */
  synchronized void releaseCall() {
    isEnded = true;
    releaseSentBytes();
    if (kind != null) {
      budget.releaseCall(kind);
    }
  }

  /** Returns the refusal if {@code response} is the first, and the budget has no room. */
  private synchronized Status admitCall(SubscribeResponse response) {
    if (kind != null || isEnded) {
      return Status.OK;
    }
    try {
      kind = budget.admitCall(request, response);
    } catch (StatusException refusal) {
      isEnded = true;
      return refusal.getStatus();
    }
    delegate().setOnReadyThreshold(kind.readyThresholdBytes);
    return Status.OK;
  }

  private synchronized boolean isEnded() {
    return isEnded;
  }

  private synchronized void recordQueued(int byteCount) {
    setCharge(queuedBytes + byteCount, writtenBytes);
  }

  private synchronized void recordWritten(int byteCount) {
    queuedBytes -= byteCount;
    writtenBytes += byteCount;
    releaseSentBytes();
  }

  private synchronized void recordOverflow(int responseBytes) {
    int overflowBytes = responseBytes - Objects.requireNonNull(kind).getReservedResponseBytes();
    if (overflowBytes > 0) {
      setCharge(0, writtenBytes + overflowBytes);
      releaseSentBytes();
    }
  }

  private void setCharge(long newQueuedBytes, long newWrittenBytes) {
    budget.replaceCharge(
        Objects.requireNonNull(kind), queuedBytes + writtenBytes, newQueuedBytes + newWrittenBytes);
    queuedBytes = newQueuedBytes;
    writtenBytes = newWrittenBytes;
  }
}

package io.ecstream.server.node;

import io.grpc.Context;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the bytes of the partly received messages of all calls. gRPC buffers them before any
 * interceptor sees them, and bounds only the size of each.
 *
 * <p>gRPC ends a refused call at once, and sends its status only if no response has preceded it. So
 * as an interceptor, this class first closes a call with a request stream itself.
 */
final class PartialMessageLimiter extends ServerStreamTracer.Factory implements ServerInterceptor {
  private static final Context.Key<CallTracer> TRACER = Context.key("partialMessageTracer");

  /** A message of up to this size is never refused. The number of calls bounds their sum. */
  private static final int UNCHARGED_BYTES = 16 << 10;

  private final long budgetBytes;
  private final AtomicLong totalBytes = new AtomicLong();

  PartialMessageLimiter(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    return new CallTracer();
  }

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    if (call.getMethodDescriptor().getType().clientSendsOneMessage()) {
      return next.startCall(call, headers);
    }
    SynchronizedCall<RequestT, ResponseT> streamingCall = new SynchronizedCall<>(call);
    TRACER.get().streamingCall = streamingCall;
    return next.startCall(streamingCall, headers);
  }

  /** A call that the I/O thread may close while the role thread writes to it. */
  private static final class SynchronizedCall<RequestT, ResponseT>
      extends SimpleForwardingServerCall<RequestT, ResponseT> {
    private boolean isClosed;

    SynchronizedCall(ServerCall<RequestT, ResponseT> call) {
      super(call);
    }

    @Override
    public synchronized void sendHeaders(Metadata headers) {
      if (!isClosed) {
        super.sendHeaders(headers);
      }
    }

    @Override
    public synchronized void sendMessage(ResponseT message) {
      if (!isClosed) {
        super.sendMessage(message);
      }
    }

    @Override
    public synchronized void close(Status status, Metadata trailers) {
      if (!isClosed) {
        isClosed = true;
        super.close(status, trailers);
      }
    }
  }

  private final class CallTracer extends ServerStreamTracer {
    private volatile @Nullable SynchronizedCall<?, ?> streamingCall;
    private long receivedBytes;
    private long chargedBytes;
    private boolean isClosed;

    @Override
    public Context filterContext(Context context) {
      return context.withValue(TRACER, this);
    }

    /** The deframer calls this for each fragment, and ends the call with a thrown status. */
    @Override
    public synchronized void inboundWireSize(long bytes) {
      receivedBytes += bytes;
      long addedBytes = receivedBytes - UNCHARGED_BYTES - chargedBytes;
      if (isClosed || addedBytes <= 0) {
        return;
      }
      chargedBytes += addedBytes;
      if (totalBytes.addAndGet(addedBytes) > budgetBytes) {
        Status status =
            Status.RESOURCE_EXHAUSTED.withDescription(
                "partly received requests exceed this node's limit of %d bytes; retry"
                    .formatted(budgetBytes));
        SynchronizedCall<?, ?> call = streamingCall;
        if (call != null) {
          call.close(status, new Metadata());
        }
        throw status.asRuntimeException();
      }
    }

    @Override
    public void inboundMessageRead(int sequenceNumber, long wireBytes, long uncompressedBytes) {
      releaseBytes();
    }

    @Override
    public synchronized void streamClosed(Status status) {
      isClosed = true;
      releaseBytes();
    }

    private synchronized void releaseBytes() {
      if (chargedBytes > 0) {
        totalBytes.addAndGet(-chargedBytes);
      }
      chargedBytes = 0;
      receivedBytes = 0;
    }
  }
}

package io.ecstream.server.node;

import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of the partly received messages of all calls. gRPC buffers them before any
 * interceptor sees them, and bounds only the size of each.
 */
final class PartialMessageLimiter extends ServerStreamTracer.Factory {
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

  private final class CallTracer extends ServerStreamTracer {
    private long receivedBytes;
    private long chargedBytes;
    private boolean isClosed;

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
        throw Status.RESOURCE_EXHAUSTED
            .withDescription(
                "partly received requests exceed this node's limit of %d bytes; retry"
                    .formatted(budgetBytes))
            .asRuntimeException();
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

package io.ecstream.server.api;

import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.server.admin.ModelTransfers;
import io.ecstream.server.runtime.MemoryBudget;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.Set;
import java.util.concurrent.Executor;

/**
 * Charges an import of a model while it arrives, before gRPC parses it, and an export until its
 * client has read it.
 */
public final class TransferLimiter extends ServerStreamTracer.Factory {
  private static final Set<String> METHOD_NAMES =
      Set.of(
          AdminGrpc.getImportModelMethod().getFullMethodName(),
          AdminGrpc.getExportModelMethod().getFullMethodName());

  private final MemoryBudget budget;
  private final Executor roleExecutor;

  public TransferLimiter(MemoryBudget budget, Executor roleExecutor) {
    this.roleExecutor = roleExecutor;
    this.budget = budget;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String methodName, Metadata headers) {
    return METHOD_NAMES.contains(methodName) ? new CallTracer() : new ServerStreamTracer() {};
  }

  private final class CallTracer extends ServerStreamTracer {
    private long chargedBytes;
    private boolean isClosed;

    /** The deframer calls this for each fragment, and ends the call with a thrown status. */
    @Override
    public synchronized void inboundWireSize(long bytes) {
      if (isClosed) {
        return;
      }
      long byteCount = ModelTransfers.estimateImportBytes(bytes);
      if (!budget.tryAddBytes(byteCount)) {
        // At once, so that one of several simultaneous imports fits.
        releaseBytes();
        throw ModelTransfers.NO_MEMORY.asRuntimeException();
      }
      chargedBytes += byteCount;
    }

    @Override
    public synchronized void outboundWireSize(long bytes) {
      if (!isClosed) {
        budget.addBytes(bytes);
        chargedBytes += bytes;
      }
    }

    /** The request of a cancelled call may still wait for the role thread. */
    @Override
    public void streamClosed(Status status) {
      if (status.isOk()) {
        releaseBytes();
      } else {
        roleExecutor.execute(this::releaseBytes);
      }
    }

    private synchronized void releaseBytes() {
      isClosed = true;
      budget.addBytes(-chargedBytes);
      chargedBytes = 0;
    }
  }
}

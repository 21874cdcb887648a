package io.ecstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryUse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A model of 3 MiB takes 9 MiB as an import, and the budget has 10 MiB. */
final class TransferLimiterTest {
  private static final Coefficients MODEL =
      Coefficients.newBuilder().addAllHashedWeights(Collections.nCopies(3 << 17, 1.0)).build();
  private static final ImportModelRequest IMPORT =
      ImportModelRequest.newBuilder().setCoefficients(MODEL).build();

  private final MemoryAccount memory = new MemoryAccount(20 << 20);
  private final BlockingQueue<StreamObserver<ImportModelResponse>> imports =
      new LinkedBlockingQueue<>();
  private final Server server;
  private final ManagedChannel channel;

  TransferLimiterTest() throws IOException {
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .directExecutor()
            .addStreamTracerFactory(
                new TransferLimiter(memory.getBudget(MemoryUse.MODEL_TRANSFERS), Runnable::run))
            .addService(new ModelService())
            .build()
            .start();
    channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().getFirst())
            .usePlaintext()
            .flowControlWindow(64 << 10)
            .build();
  }

  @AfterEach
  void stopServer() {
    channel.shutdownNow();
    server.shutdownNow();
  }

  @Test
  void refusesAnImportBeforeItIsParsedWhileAnotherHasTheMemory() throws Exception {
    var firstResponse = AdminGrpc.newFutureStub(channel).importModel(IMPORT);
    StreamObserver<ImportModelResponse> first = imports.take();

    assertImportIsRefused();

    first.onNext(ImportModelResponse.getDefaultInstance());
    first.onCompleted();
    firstResponse.get();
    await().until(() -> memory.getUsedBytes() == 0);
  }

  @Test
  void chargesAnExportUntilItsClientHasReadOrCancelledIt() {
    var export = channel.newCall(AdminGrpc.getExportModelMethod(), CallOptions.DEFAULT);
    export.start(new ClientCall.Listener<>() {}, new Metadata());
    export.sendMessage(ExportModelRequest.getDefaultInstance());
    export.halfClose();
    await().until(() -> memory.getUsedBytes() >= MODEL.getSerializedSize());

    assertImportIsRefused();

    export.cancel("the test has ended", null);
    await().until(() -> memory.getUsedBytes() == 0);
  }

  private void assertImportIsRefused() {
    assertThatThrownBy(
            () ->
                AdminGrpc.newBlockingStub(channel)
                    .withDeadlineAfter(Duration.ofMinutes(1))
                    .importModel(IMPORT))
        .hasMessageContainingAll("RESOURCE_EXHAUSTED", "no room for the model");
    assertThat(imports).isEmpty();
  }

  private final class ModelService extends AdminGrpc.AdminImplBase {
    @Override
    public void importModel(
        ImportModelRequest request, StreamObserver<ImportModelResponse> observer) {
      imports.add(observer);
    }

    @Override
    public void exportModel(
        ExportModelRequest request, StreamObserver<ExportModelResponse> observer) {
      observer.onNext(ExportModelResponse.newBuilder().setCoefficients(MODEL).build());
      observer.onCompleted();
    }
  }
}

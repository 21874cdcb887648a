package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.protocol.v1.ListSubscriptionsRequest;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The transfer of a model through a proxy takes at least 16 s, which exceeds the timeout. */
@SuppressWarnings("FutureReturnValueIgnored") // The proxy's tasks end when their sockets close.
class SlowTransferTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(12);
  private static final int WEIGHT_COUNT = 4 << 20;
  private static final int BYTES_PER_SECOND = WEIGHT_COUNT * Double.BYTES / 17;

  private final Coefficients coefficients =
      Coefficients.newBuilder().addAllHashedWeights(Collections.nCopies(WEIGHT_COUNT, 1.0)).build();
  private final ExecutorService proxyThreads = Executors.newCachedThreadPool();
  private final ServerSocket proxy = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final Server sink;
  private final AdminClient admin;

  SlowTransferTest() throws IOException {
    sink =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .flowControlWindow(1 << 20)
            .maxInboundMessageSize(Integer.MAX_VALUE)
            .addService(new ModelService())
            .addService(new ListingService())
            .build()
            .start();
    proxyThreads.submit(this::acceptConnections);
    List<String> addresses = List.of("127.0.0.1:" + proxy.getLocalPort());
    admin = new AdminClient(new ClientConfig(List.of(), addresses).withTimeout(TIMEOUT));
  }

  @AfterEach
  void stopAll() throws IOException {
    admin.close();
    proxy.close();
    sink.shutdownNow();
    proxyThreads.shutdownNow();
  }

  @Test
  void anImportOutlastsTheTimeoutWhileItMakesProgress() throws InterruptedException {
    assertThat(admin.importModel(coefficients).getFirstOffset()).isEqualTo(WEIGHT_COUNT);
  }

  @Test
  void anExportOutlastsTheTimeoutWhileItMakesProgress() throws InterruptedException {
    assertThat(admin.exportModel().getCoefficients().getHashedWeightsCount())
        .isEqualTo(WEIGHT_COUNT);
  }

  private boolean acceptConnections() throws IOException {
    while (!proxy.isClosed()) {
      Socket client = proxy.accept();
      Socket server = new Socket(InetAddress.getLoopbackAddress(), sink.getPort());
      proxyThreads.submit(() -> forwardBytes(client, server));
      proxyThreads.submit(() -> forwardBytes(server, client));
    }
    return true;
  }

  private static boolean forwardBytes(Socket input, Socket output) throws IOException {
    RateLimiter limiter = RateLimiter.create(BYTES_PER_SECOND);
    byte[] buffer = new byte[64 << 10];
    try (input;
        output) {
      for (int count = input.getInputStream().read(buffer);
          count > 0;
          count = input.getInputStream().read(buffer)) {
        limiter.acquire(count);
        output.getOutputStream().write(buffer, 0, count);
      }
    }
    return true;
  }

  private final class ModelService extends AdminGrpc.AdminImplBase {
    @Override
    public void importModel(
        ImportModelRequest request, StreamObserver<ImportModelResponse> response) {
      int weightCount = request.getCoefficients().getHashedWeightsCount();
      response.onNext(ImportModelResponse.newBuilder().setFirstOffset(weightCount).build());
      response.onCompleted();
    }

    @Override
    public void exportModel(
        ExportModelRequest request, StreamObserver<ExportModelResponse> response) {
      response.onNext(ExportModelResponse.newBuilder().setCoefficients(coefficients).build());
      response.onCompleted();
    }
  }

  private static final class ListingService extends ResultsGrpc.ResultsImplBase {
    @Override
    public void listSubscriptions(
        ListSubscriptionsRequest request, StreamObserver<ListSubscriptionsResponse> response) {
      response.onNext(ListSubscriptionsResponse.getDefaultInstance());
      response.onCompleted();
    }
  }
}

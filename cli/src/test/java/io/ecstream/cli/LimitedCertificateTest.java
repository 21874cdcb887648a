package io.ecstream.cli;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.NodeRole;
import io.ecstream.config.certificates.IdentityFiles;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.TemporaryCluster;
import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.DivideSubscriptionRequest;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenShardsRequest;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.testing.ExpectedFailure;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.TlsChannelCredentials;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Certificates from {@code cluster client-certificate}, against a real cluster. */
@Timeout(120)
@Tag("process")
class LimitedCertificateTest {
  private static final String SUBSCRIPTION = "kiel + süd/100%";

  private static TemporaryCluster cluster;
  private static AdminClient admin;
  private static Path limitedConfigFile;
  private static ClusterConfig limitedCluster;
  private static ClientConfig limitedConfig;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, InterruptedException {
    cluster =
        new TemporaryCluster(
            directory,
            new ClusterSpec(SmallCluster.JOB, 2, new CodeParameters(1, 1), 2, List.of(), true),
            _ -> {});
    cluster.startNodes();
    admin = new AdminClient(ClientConfigs.createAdmin(cluster.getCluster().getConfig()));
    admin.createSubscription(SUBSCRIPTION, false);
    limitedConfigFile =
        prepareMachine(
            directory.resolve("depot"),
            "--producer-id=scanner-1",
            "--producer-prefix=kiel/",
            "--subscription=" + SUBSCRIPTION);
    limitedCluster = ClusterConfigFile.read(limitedConfigFile);
    limitedConfig = ClientConfigs.create(limitedCluster);
  }

  @AfterAll
  static void stopCluster() {
    admin.close();
    cluster.close();
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // flush throws the failure of any send.
  void producesAndConsumesWithinItsScope() throws InterruptedException {
    try (Subscriber subscriber = Subscriber.open(limitedConfig, SUBSCRIPTION)) {
      for (String producerId : List.of("scanner-1", "kiel/7")) {
        try (Producer producer = Producer.open(limitedConfig, producerId)) {
          producer.send(Event.createUnlabelled(producerId, 0, 1, 2));
          producer.flush();
        }
      }
      List<String> streams = new ArrayList<>();
      while (!streams.contains("kiel/7")) {
        subscriber
            .poll(Duration.ofSeconds(1))
            .forEach(batch -> batch.forEach(result -> streams.add(result.stream())));
      }
      subscriber.commit(subscriber.getNextOffset());

      assertThat(streams).endsWith("scanner-1", "kiel/7");
      assertThat(fetchPosition(SUBSCRIPTION)).isEqualTo(subscriber.getNextOffset());
    }
  }

  @Test
  @SuppressWarnings("FutureReturnValueIgnored") // flush throws the failure of any send.
  void cannotFenceAnotherProducer() throws InterruptedException {
    ClientConfig fullConfig = ClientConfigs.create(cluster.getCluster().getConfig());
    try (Producer producer = Producer.open(fullConfig, "scanner-10")) {
      assertThatThrownBy(() -> Producer.open(limitedConfig, "scanner-10"))
          .isInstanceOf(ClientException.class)
          .hasMessageContaining(
              "the certificate 'depot' does not permit the producer id 'scanner-10'; it permits the ids [scanner-1] and the prefixes [kiel/]");

      producer.send(Event.createUnlabelled("other", 0, 1, 2));
      producer.flush();
    }
  }

  @Test
  void deniesEachCallOutsideItsScope() throws IOException, InterruptedException {
    ProduceRequest foreign = ProduceRequest.newBuilder().setProducerId("other").build();
    ProduceRequest bundle =
        ProduceRequest.newBuilder().setProducerId("kiel/1").addBundledRequests(foreign).build();

    assertThat(
            List.of(
                callMethod(NodeRole.SOURCE, IngestGrpc.getProduceMethod(), foreign),
                callMethod(NodeRole.SOURCE, IngestGrpc.getProduceMethod(), bundle),
                callMethod(
                    NodeRole.SOURCE,
                    IngestGrpc.getOpenProducerMethod(),
                    OpenProducerRequest.newBuilder().setProducerId("x".repeat(100_000)).build()),
                callMethod(
                    NodeRole.SINK,
                    ResultsGrpc.getSubscribeMethod(),
                    SubscribeRequest.newBuilder().setSubscription("default").build()),
                callMethod(
                    NodeRole.SINK,
                    ResultsGrpc.getOpenShardsMethod(),
                    OpenShardsRequest.newBuilder().setSubscription("default").build()),
                callMethod(
                    NodeRole.SINK,
                    ResultsGrpc.getDivideSubscriptionMethod(),
                    DivideSubscriptionRequest.newBuilder()
                        .setSubscription("default")
                        .setShardCount(2)
                        .build()),
                callMethod(
                    NodeRole.SINK,
                    ResultsGrpc.getCommitPositionMethod(),
                    CommitPositionRequest.newBuilder()
                        .setSubscription("default")
                        .setNextOffset(1)
                        .build())))
        .allMatch(status -> status.getCode() == Status.Code.PERMISSION_DENIED);
    for (MethodDescriptor<?, ?> method : AdminGrpc.getServiceDescriptor().getMethods()) {
      assertThat(callWithEmptyRequest(method).getCode()).isEqualTo(Status.Code.PERMISSION_DENIED);
    }
    assertThat(fetchPosition("default")).isZero();
  }

  @Test
  void dividesAndOpensAPermittedSubscription(@TempDir Path directory) throws IOException {
    Path configFile = prepareMachine(directory.resolve("worker"), "--subscription=orders");
    runSuccessfully(
        "subscription", "create", "--config", cluster.getCluster().getConfigFile(), "orders");

    runSuccessfully("subscription", "divide", "--config", configFile, "--shards=2", "orders");
    assertThat(
            runSuccessfully(
                    "consume",
                    "--config",
                    configFile,
                    "--subscription=orders",
                    "--shard=1",
                    "--until-end")
                .output())
        .startsWith("offset,");
  }

  @Test
  void seesOnlyItsSubscriptions() throws InterruptedException {
    try (AdminClient client = new AdminClient(limitedConfig)) {
      assertThat(client.listSubscriptions().getSubscriptionsList())
          .extracting(Subscription::getName)
          .containsExactly(SUBSCRIPTION);
    }
    assertThat(runForFailure("consume", "--config", limitedConfigFile, "--count", 1))
        .contains("the certificate does not permit");
  }

  @Test
  void sendsFilesUnderThePrefixOfItsCertificate(@TempDir Path directory) throws IOException {
    Path input =
        Files.writeString(directory.resolve("a.csv"), "stream,event_id,label,x,y\na,1,,1,2\n");
    for (String name : List.of("bonn", "ulm")) {
      Path machine = directory.resolve(name);
      Path configFile = prepareMachine(machine, "--producer-prefix=" + name + "/");
      Object[] command = {"produce", "--config", configFile, "--index-directory", machine, input};
      runSuccessfully(command);
      assertThat(runSuccessfully(command).errors()).contains("Nothing to send");
    }
    Path readerFile = prepareMachine(directory.resolve("reader"), "--subscription=default");
    Path sharedFile = prepareMachine(directory.resolve("loader"), "--producer-prefix=csv-");

    assertThat(runForFailure("produce", "--config", readerFile, input))
        .contains("does not permit the producer id 'csv-");
    // The index names an id that this certificate cannot read, so the rows are not repeated.
    assertThat(
            runForFailure(
                "produce",
                "--config",
                sharedFile,
                "--index-directory",
                directory.resolve("ulm"),
                input))
        .contains("does not permit the producer id 'ulm/csv-");
    runSuccessfully("produce", "--config", sharedFile, input);
  }

  @Test
  @ExpectedFailure("produce looks for a sent input only under the prefix of its own certificate")
  void theFullClientDoesNotRepeatAFileThatALimitedOneHasSent(@TempDir Path directory)
      throws IOException {
    Path input =
        Files.writeString(directory.resolve("a.csv"), "stream,event_id,label,x,y\na,77,,7,7\n");
    Path machine = directory.resolve("jena");
    runSuccessfully(
        "produce",
        "--config",
        prepareMachine(machine, "--producer-prefix=jena/"),
        "--index-directory",
        machine,
        input);
    Path configFile = cluster.getCluster().getConfigFile();

    assertThat(
            runSuccessfully(
                    "produce", "--config", configFile, "--index-directory", directory, input)
                .errors())
        .contains("Nothing to send");
  }

  @Test
  void refusesAScopeOrOutputThatIsProbablyAMistake(@TempDir Path directory) {
    Path configFile = cluster.getCluster().getConfigFile();
    String[] command = {"cluster", "client-certificate", "--config=" + configFile, "depot"};

    assertThat(runForFailure(appendArguments(command, directory))).contains("would permit nothing");
    assertThat(runForFailure(appendArguments(command, directory, "--producer-prefix=")))
        .contains("empty");
    assertThat(
            runForFailure(
                appendArguments(command, configFile.resolveSibling("tls"), "--producer-id=a")))
        .contains("is not empty");
    assertThat(directory).isEmptyDirectory();
  }

  /** Returns a copy of the cluster file whose tls_directory has only a limited certificate. */
  private static Path prepareMachine(Path directory, String... scopeOptions) throws IOException {
    Path configFile = cluster.getCluster().getConfigFile();
    Object[] command = {
      "cluster",
      "client-certificate",
      "--config=" + configFile,
      directory.getFileName(),
      directory.resolve("tls")
    };
    runSuccessfully(appendArguments(command, (Object[]) scopeOptions));
    return Files.copy(configFile, directory.resolve("cluster.yaml"));
  }

  private static Object[] appendArguments(Object[] first, Object... second) {
    return ObjectArrays.concat(first, second, Object.class);
  }

  private static long fetchPosition(String name) throws InterruptedException {
    return admin.listSubscriptions().getSubscriptionsList().stream()
        .filter(subscription -> subscription.getName().equals(name))
        .findAny()
        .orElseThrow()
        .getPosition();
  }

  private static <Q> Status callWithEmptyRequest(MethodDescriptor<Q, ?> method) throws IOException {
    return callMethod(NodeRole.SINK, method, method.parseRequest(InputStream.nullInputStream()));
  }

  /** Sends one request with the limited certificate, and returns the status that ends the call. */
  private static <Q, R> Status callMethod(NodeRole role, MethodDescriptor<Q, R> method, Q request)
      throws IOException {
    IdentityFiles files = Objects.requireNonNull(IdentityFiles.findFiles(limitedCluster, "client"));
    ManagedChannel channel =
        Grpc.newChannelBuilder(
                Objects.requireNonNull(limitedCluster.getNodes(role).getFirst().apiAddress()),
                TlsChannelCredentials.newBuilder()
                    .trustManager(files.authorityFile().toFile())
                    .keyManager(files.certificateFile().toFile(), files.keyFile().toFile())
                    .build())
            .build();
    try {
      CompletableFuture<Status> outcome = new CompletableFuture<>();
      ClientCall<Q, R> call =
          channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(Duration.ofMinutes(1)));
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onClose(Status status, Metadata trailers) {
              outcome.complete(status);
            }
          },
          new Metadata());
      call.request(Integer.MAX_VALUE);
      call.sendMessage(request);
      call.halfClose();
      return outcome.join();
    } finally {
      channel.shutdownNow();
    }
  }
}

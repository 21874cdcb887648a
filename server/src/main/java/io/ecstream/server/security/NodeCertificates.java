package io.ecstream.server.security;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.certificates.Identity;
import io.ecstream.config.certificates.IdentityFiles;
import io.ecstream.server.security.TlsConnection.Tolerance;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The TLS contexts of a node, which follow its files. New connections use the current contexts. An
 * established one ends once the peer's certificate has expired or lost its authority. Thread-safe.
 */
public final class NodeCertificates {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCertificates.class);
  private static final long CHECK_PERIOD_SECONDS = 5;

  private final IdentityFiles files;
  private final List<Function<TlsMaterial, SslContext>> factories = new ArrayList<>();

  private final TlsConnectionSet connections = new TlsConnectionSet();

  /** By the index of the factory. */
  private volatile List<SslContext> contexts = List.of();

  private volatile TlsMaterial material;
  private String loggedError = "";

  /** Throws {@link io.ecstream.config.ConfigException} if the files are not usable. */
  public NodeCertificates(IdentityFiles files) {
    this.files = files;
    material = TlsMaterial.read(files);
  }

  /** Returns null if the cluster runs without TLS. */
  public static @Nullable NodeCertificates readIfConfigured(ClusterConfig config, String nodeId) {
    IdentityFiles files = IdentityFiles.findFiles(config, nodeId);
    return files == null ? null : new NodeCertificates(files);
  }

  /** Returns the identity in the certificate, which no reload changes. */
  public Optional<Identity> getIdentity() {
    return material.findIdentity();
  }

  /** Returns the supplier of the context that {@code factory} has built from the current files. */
  public synchronized Supplier<SslContext> addContext(Function<TlsMaterial, SslContext> factory) {
    List<SslContext> extended = new ArrayList<>(contexts);
    extended.add(factory.apply(material));
    int index = factories.size();
    factories.add(factory);
    contexts = extended;
    return () -> contexts.get(index);
  }

  /** Includes the connection of a client in the checks. Its TLS handler may be added later. */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void watchClientConnection(Channel channel) {
    Runnable closeTask =
        () -> {
          // From the head of the pipeline: HTTP/2 would wait for the open calls to end.
          if (channel.isOpen()) {
            channel.pipeline().firstContext().close();
          }
        };
    connections.addConnection(
        channel,
        new TlsConnection(
            channel, material.getCertificate(), Tolerance.drawForClient(), closeTask, null));
  }

  /**
   * Adds a TLS handler to a connection with a node, and includes it in the checks.
   *
   * @param createHandler uses a context of {@link #addContext}
   * @param replaceTask opens a connection with the current certificates in place of this one, on
   *     the channel's event loop; null if the peer has dialed
   */
  @SuppressWarnings("FutureReturnValueIgnored")
  public void secureNodeConnection(
      Channel channel, Supplier<SslHandler> createHandler, @Nullable Runnable replaceTask) {
    // Read before the context, so that a reload in between causes a replacement.
    X509Certificate localCertificate = material.getCertificate();
    channel.pipeline().addLast(createHandler.get());
    connections.addConnection(
        channel,
        new TlsConnection(channel, localCertificate, Tolerance.NODE, channel::close, replaceTask));
  }

  public void registerMeters(MeterRegistry registry) {
    registerValidity(registry, "node", () -> material.getCertificate());
    registerValidity(registry, "authority", () -> material.getAuthority());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The task never ends.
  public void startWatching() {
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("certificate-reloader").daemon().factory())
        .scheduleWithFixedDelay(
            () -> checkCertificates(Instant.now()),
            CHECK_PERIOD_SECONDS,
            CHECK_PERIOD_SECONDS,
            TimeUnit.SECONDS);
  }

  /** Reloads the files, and checks each open connection against them at the time {@code now}. */
  public void checkCertificates(Instant now) {
    reloadFiles();
    try {
      connections.checkConnections(material, now);
    } catch (RuntimeException e) {
      // The executor would silently cancel all later checks.
      LOGGER.error("The check of the open connections failed", e);
    }
  }

  /**
   * Replaces all contexts if the files have changed. Files that are not usable, as in the middle of
   * a copy, leave the contexts unchanged, and are logged once.
   */
  @SuppressWarnings("JavaUtilDate") // X509Certificate has no other accessors.
  synchronized void reloadFiles() {
    try {
      if (!material.matchesFiles(files)) {
        TlsMaterial renewed = TlsMaterial.read(files);
        renewed.checkReplacement(material);
        contexts = factories.stream().map(factory -> factory.apply(renewed)).toList();
        material = renewed;
        LOGGER.info(
            "Reloaded the TLS files; {} expires at {}",
            files.certificateFile(),
            renewed.getCertificate().getNotAfter().toInstant());
      }
      loggedError = "";
    } catch (RuntimeException e) {
      // The message of a validity error has the current time after this text.
      String error = String.valueOf(e.getMessage()).replaceFirst("clock reads .*", "");
      if (!error.equals(loggedError)) {
        loggedError = error;
        LOGGER.error("Keeping the loaded TLS files: {}", e.getMessage());
      }
    }
  }

  private static void registerValidity(
      MeterRegistry registry, String name, Supplier<X509Certificate> certificate) {
    registerTime(registry, "start", name, () -> certificate.get().getNotBefore());
    registerTime(registry, "expiry", name, () -> certificate.get().getNotAfter());
  }

  @SuppressWarnings("JavaUtilDate")
  private static void registerTime(
      MeterRegistry registry, String event, String certificateName, Supplier<Date> time) {
    Gauge.builder(
            "ecstream.tls.certificate." + event + ".timestamp",
            () -> time.get().toInstant().getEpochSecond())
        .description("Unix time of the " + event + " of the loaded certificate")
        .baseUnit("seconds")
        .tag("certificate", certificateName)
        .register(registry);
  }
}

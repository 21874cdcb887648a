package io.ecstream.server.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/** An open connection, and the certificates with which its two ends were authenticated. */
public final class TlsConnection {
  /** What a check requires of the connection. */
  enum Action {
    KEEP,
    REPLACE,
    CLOSE
  }

  static final AttributeKey<TlsConnection> KEY = AttributeKey.valueOf("ecstream.tlsConnection");

  /** The checks that a connection survives with an expired, or with an untrusted certificate. */
  record Tolerance(int expiredCheckCount, int untrustedCheckCount) {
    /** Nodes load their files at different times, so a replacement can need several attempts. */
    static final Tolerance NODE = new Tolerance(0, 6);

    /**
     * Clients reconnect only after the close, and many share a certificate. A random count spreads
     * their handshakes. The minimum lets every node load its new certificate first.
     */
    static Tolerance drawForClient() {
      int checkCount = ThreadLocalRandom.current().nextInt(5);
      return new Tolerance(checkCount, 2 + checkCount);
    }
  }

  /** A dialer replaces a connection this long before the peer's certificate expires. */
  private static final Duration REPLACEMENT_LEAD_TIME = Duration.ofMinutes(1);

  private final Channel channel;
  private final X509Certificate localCertificate;
  private final Tolerance tolerance;
  private final Runnable closeTask;
  private final @Nullable Runnable replaceTask;
  private final @Nullable SSLSession session;

  private List<X509Certificate> checkedAuthorities = List.of();
  private Instant peerExpiry = Instant.MAX;
  private boolean isTrusted;
  private int untrustedCheckCount;
  private int expiredCheckCount;

  TlsConnection(
      Channel channel,
      X509Certificate localCertificate,
      Tolerance tolerance,
      Runnable closeTask,
      @Nullable Runnable replaceTask) {
    this.channel = channel;
    this.localCertificate = localCertificate;
    this.tolerance = tolerance;
    this.closeTask = closeTask;
    this.replaceTask = replaceTask;
    // The transport removes the TLS handler after the handshake.
    session = findSession();
  }

  /** Returns whether either end uses another certificate on {@code second}. False in plaintext. */
  public static boolean hasOtherCertificates(Channel first, Channel second) {
    TlsConnection earlier = first.attr(KEY).get();
    TlsConnection later = second.attr(KEY).get();
    return earlier != null
        && later != null
        && !(earlier.localCertificate.equals(later.localCertificate)
            && earlier.getPeerChain().equals(later.getPeerChain()));
  }

  /** Not thread-safe. The chain is verified again only when the authorities have changed. */
  Action selectAction(TlsMaterial material, Instant now) {
    if (!material.authorities().equals(checkedAuthorities)) {
      List<X509Certificate> peerChain = getPeerChain();
      if (peerChain.isEmpty()) {
        return Action.KEEP;
      }
      verifyChain(peerChain, material, now);
    }
    untrustedCheckCount = isTrusted ? 0 : untrustedCheckCount + 1;
    expiredCheckCount = now.isAfter(peerExpiry) ? expiredCheckCount + 1 : 0;
    if (expiredCheckCount > tolerance.expiredCheckCount()
        || untrustedCheckCount > tolerance.untrustedCheckCount()) {
      return Action.CLOSE;
    }
    boolean isOutdated =
        !isTrusted
            || now.plus(REPLACEMENT_LEAD_TIME).isAfter(peerExpiry)
            || !localCertificate.equals(material.getCertificate());
    return isOutdated && replaceTask != null ? Action.REPLACE : Action.KEEP;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The next check repeats an action that failed.
  void scheduleAction(Action action, long delayNanos) {
    Runnable task = action == Action.CLOSE ? closeTask : replaceTask;
    if (task != null) {
      channel.eventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** Names the peer, and the reason for {@link Action#CLOSE}. */
  String describeRejection(Instant now) {
    return "the certificate '%s' at %s %s"
        .formatted(
            getPeerChain().getFirst().getSubjectX500Principal(),
            channel.remoteAddress(),
            now.isAfter(peerExpiry)
                ? "expired at " + peerExpiry
                : "is not signed by an authority in ca.pem");
  }

  private void verifyChain(List<X509Certificate> peerChain, TlsMaterial material, Instant now) {
    checkedAuthorities = material.authorities();
    try {
      peerExpiry = material.verifyChain(peerChain, now);
      isTrusted = true;
    } catch (GeneralSecurityException e) {
      peerExpiry = TlsMaterial.getExpiry(peerChain.getFirst());
      isTrusted = false;
    }
  }

  /** Returns an empty list during the handshake, and for a client without a certificate. */
  private List<X509Certificate> getPeerChain() {
    SSLSession current = findSession();
    try {
      return current == null
          ? List.of()
          : Arrays.stream(current.getPeerCertificates()).map(X509Certificate.class::cast).toList();
    } catch (SSLPeerUnverifiedException e) {
      return List.of();
    }
  }

  private @Nullable SSLSession findSession() {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    return handler == null ? session : handler.engine().getSession();
  }
}

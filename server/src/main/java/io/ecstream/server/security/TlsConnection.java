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

  /**
   * The checks that a connection survives once its authority is removed. Nodes load their files at
   * different times, so a dialer can need several attempts to replace it.
   */
  static final int MAX_UNTRUSTED_CHECK_COUNT = 6;

  /** A dialer replaces a connection this long before the peer's certificate expires. */
  static final Duration REPLACEMENT_LEAD_TIME = Duration.ofMinutes(1);

  private final Channel channel;
  private final X509Certificate localCertificate;
  private final Runnable closeTask;
  private final @Nullable Runnable replaceTask;
  private final @Nullable SSLSession session;

  private List<X509Certificate> checkedAuthorities = List.of();
  private Instant peerExpiry = Instant.MAX;
  private boolean isTrusted;
  private int untrustedCheckCount;

  TlsConnection(
      Channel channel,
      X509Certificate localCertificate,
      Runnable closeTask,
      @Nullable Runnable replaceTask) {
    this.channel = channel;
    this.localCertificate = localCertificate;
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
    if (now.isAfter(peerExpiry) || untrustedCheckCount > MAX_UNTRUSTED_CHECK_COUNT) {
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

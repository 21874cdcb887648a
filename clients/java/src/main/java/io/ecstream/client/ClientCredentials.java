package io.ecstream.client;

import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import io.grpc.TlsChannelCredentials;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The credentials of a client's new channels, which follow its TLS files. */
final class ClientCredentials {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientCredentials.class);
  private static final long RELOAD_INTERVAL_MILLIS = 1_000;

  private final @Nullable TlsFiles files;
  private volatile ChannelCredentials current;
  private long nextReloadMillis;
  private boolean isFailing;

  /** {@code files} is null for plaintext. */
  ClientCredentials(@Nullable TlsFiles files) {
    this.files = files;
    current = files == null ? InsecureChannelCredentials.create() : files.loadCredentials();
  }

  /** Returns the same instance until the files change. */
  ChannelCredentials getCurrent() {
    return current;
  }

  /** Reads the files, at most once a second, and ignores unusable ones. For the I/O thread. */
  void reloadFiles(long nowMillis) {
    if (files == null || nowMillis < nextReloadMillis) {
      return;
    }
    nextReloadMillis = nowMillis + RELOAD_INTERVAL_MILLIS;
    try {
      ChannelCredentials loaded = files.loadCredentials();
      if (!Arrays.deepEquals(listContents(loaded), listContents(current))) {
        current = loaded;
      }
      isFailing = false;
    } catch (ClientException e) {
      if (!isFailing) {
        LOGGER.warn("Keeping the loaded TLS files: {}", e.getMessage());
      }
      isFailing = true;
    }
  }

  private static byte[][] listContents(ChannelCredentials credentials) {
    TlsChannelCredentials tls = (TlsChannelCredentials) credentials;
    return new byte[][] {tls.getRootCertificates(), tls.getCertificateChain(), tls.getPrivateKey()};
  }
}

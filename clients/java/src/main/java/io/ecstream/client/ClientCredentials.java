package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.grpc.ChannelCredentials;
import io.grpc.InsecureChannelCredentials;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The credentials of a client's new channels, which follow its TLS files. */
final class ClientCredentials {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClientCredentials.class);
  private static final long RELOAD_INTERVAL_MILLIS = 1_000;

  private final @Nullable TlsFiles files;
  private volatile ChannelCredentials current;

  /** Read before the files were parsed, so that a change in between causes a reload. */
  private List<ByteString> contents;

  private long nextReloadMillis;
  private boolean isFailing;

  /** {@code files} is null for plaintext. */
  ClientCredentials(@Nullable TlsFiles files) {
    this.files = files;
    contents = files == null ? List.of() : files.readContents();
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
      List<ByteString> newContents = files.readContents();
      if (!newContents.equals(contents)) {
        current = files.loadCredentials();
        contents = newContents;
      }
      isFailing = false;
    } catch (ClientException e) {
      if (!isFailing) {
        LOGGER.warn("Keeping the loaded TLS files: {}", e.getMessage());
      }
      isFailing = true;
    }
  }
}

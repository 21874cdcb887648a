package io.ecstream.server.transport;

import static io.ecstream.server.transport.ThreadBuffers.TRANSFER_BYTES;

import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;

/**
 * Encrypts and decrypts the bytes of a TLS session whose handshake is complete. The engine is that
 * of Netty's SslHandler, which is thread-safe and buffers a partial record itself.
 */
final class TlsRecords {
  /** Above the size of one record, and above the headers and tags of a transfer's records. */
  private static final int SPARE_BYTES = 20 << 10;

  private static final ThreadBuffers CIPHERTEXT = new ThreadBuffers(TRANSFER_BYTES + SPARE_BYTES);
  private static final ThreadBuffers PLAINTEXT = new ThreadBuffers(TRANSFER_BYTES + SPARE_BYTES);

  private final SSLEngine engine;

  /** Retains {@code engine} until {@link #releaseEngine}. */
  TlsRecords(SSLEngine engine) {
    this.engine = ReferenceCountUtil.retain(engine);
  }

  /** Encrypts at most {@code TRANSFER_BYTES}, and passes them to {@code output} in one call. */
  void encryptBytes(ByteBuffer plaintext, ByteSink output) throws IOException {
    ByteBuffer ciphertext = CIPHERTEXT.getBuffer();
    while (plaintext.hasRemaining()) {
      requireProgress(engine.wrap(plaintext, ciphertext));
    }
    output.consumeBytes(ciphertext.flip());
  }

  void decryptBytes(ByteBuffer ciphertext, ByteSink output) throws IOException {
    SSLEngineResult result;
    do {
      ByteBuffer plaintext = PLAINTEXT.getBuffer();
      result = engine.unwrap(ciphertext, plaintext);
      output.consumeBytes(plaintext.flip());
      requireProgress(result);
    } while (ciphertext.hasRemaining()
        || result.getStatus() == SSLEngineResult.Status.BUFFER_OVERFLOW);
  }

  void releaseEngine() {
    ReferenceCountUtil.release(engine);
  }

  private static void requireProgress(SSLEngineResult result) throws SSLException {
    if (result.bytesConsumed() == 0 && result.bytesProduced() == 0) {
      throw new SSLException("the TLS session has ended with the status " + result.getStatus());
    }
  }
}

package io.ecstream.server.runtime;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.ByteStrings;
import java.util.zip.CRC32C;

/** The checksum of stored and replicated bytes. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC-32C of the concatenation of {@code parts}, without copying them. */
  public static int computeCrc32c(ByteString... parts) {
    CRC32C checksum = new CRC32C();
    for (ByteString part : parts) {
      ByteStrings.viewArrays(part).forEach(checksum::update);
    }
    return (int) checksum.getValue();
  }
}

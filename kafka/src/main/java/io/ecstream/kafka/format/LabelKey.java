package io.ecstream.kafka.format;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.EventValidator;
import org.jspecify.annotations.Nullable;

/** The key of a label's record, which is its stream, its id or absent. */
public final class LabelKey {
  private LabelKey() {}

  /** Returns the key if it is a text other than {@code id}. A binary integer has a NUL byte. */
  public static @Nullable String decodeStream(byte @Nullable [] key, String id) {
    ByteString bytes = key == null ? ByteString.EMPTY : ByteString.copyFrom(key);
    if (bytes.isEmpty() || bytes.size() > EventValidator.MAX_STREAM_BYTES || !bytes.isValidUtf8()) {
      return null;
    }
    String text = ConnectEnvelope.unwrapKey(bytes.toStringUtf8(), bytes.toByteArray());
    boolean isId = text.equals(id) || text.equals('"' + id + '"');
    return isId || text.contains("\0") ? null : text;
  }
}

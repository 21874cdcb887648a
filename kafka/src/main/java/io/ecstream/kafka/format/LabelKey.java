package io.ecstream.kafka.format;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.EventValidator;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/** The key of a label's record, which is its stream, its id or absent. */
public final class LabelKey {
  private LabelKey() {}

  /** Returns the key if it is a text, and not {@code id} as a text or as a big-endian integer. */
  public static @Nullable String decodeStream(byte @Nullable [] key, String id) {
    ByteString bytes = key == null ? ByteString.EMPTY : ByteString.copyFrom(key);
    if (bytes.isEmpty() || bytes.size() > EventValidator.MAX_STREAM_BYTES || !bytes.isValidUtf8()) {
      return null;
    }
    String text = ConnectEnvelope.unwrapKey(bytes.toStringUtf8(), bytes.toByteArray());
    boolean isId = text.equals(id) || text.equals('"' + id + '"');
    return isId || isBinaryId(bytes, id) || isBinaryText(text) ? null : text;
  }

  private static boolean isBinaryId(ByteString key, String id) {
    return (key.size() == Integer.BYTES || key.size() == Long.BYTES)
        && (new BigInteger(key.toByteArray()).toString().equals(id)
            || new BigInteger(1, key.toByteArray()).toString().equals(id));
  }

  /**
   * A control character between other characters can separate the parts of a stream name. A leading
   * tab or line break is the tag of a Protobuf message's field 1.
   */
  private static boolean isBinaryText(String text) {
    return !text.isEmpty()
        && (text.indexOf(0) >= 0
            || Character.isISOControl(text.charAt(0))
            || isBinaryCharacter(text.charAt(text.length() - 1)));
  }

  private static boolean isBinaryCharacter(int character) {
    return Character.isISOControl(character) && "\t\n\r".indexOf(character) < 0;
  }
}

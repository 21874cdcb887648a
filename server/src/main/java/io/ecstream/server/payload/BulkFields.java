package io.ecstream.server.payload;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes and reads large length-delimited fields as parts of a concatenation. Generated code would
 * copy them, both when it serializes a message and when it parses a concatenation.
 */
final class BulkFields {
  /** Holds a tag and a length; the values are skipped. */
  private static final int READ_BUFFER_BYTES = 16;

  private BulkFields() {}

  /** Returns the tag and the length that precede a value of {@code valueBytes}. */
  static ByteString writeHeader(int fieldNumber, int valueBytes) {
    byte[] header =
        new byte
            [CodedOutputStream.computeTagSize(fieldNumber)
                + CodedOutputStream.computeUInt32SizeNoTag(valueBytes)];
    CodedOutputStream output = CodedOutputStream.newInstance(header);
    try {
      output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(valueBytes);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return UnsafeByteOperations.unsafeWrap(header);
  }

  /**
   * Returns views of the values of the field {@code fieldNumber} of {@code message}, whose checksum
   * has been verified, and merges the other fields into {@code otherFields}.
   */
  static List<ByteString> extractValues(
      ByteString message, int fieldNumber, MessageLite.Builder otherFields) {
    List<ByteString> values = new ArrayList<>();
    CodedInputStream input = CodedInputStream.newInstance(message.newInput(), READ_BUFFER_BYTES);
    try {
      int mergedOffset = 0;
      for (int tagOffset = 0; tagOffset < message.size(); tagOffset = input.getTotalBytesRead()) {
        int tag = input.readTag();
        if (WireFormat.getTagFieldNumber(tag) != fieldNumber) {
          input.skipField(tag);
          continue;
        }
        mergeFields(message.substring(mergedOffset, tagOffset), otherFields);
        int valueBytes = input.readRawVarint32();
        mergedOffset = input.getTotalBytesRead() + valueBytes;
        values.add(message.substring(mergedOffset - valueBytes, mergedOffset));
        input.skipRawBytes(valueBytes);
      }
      mergeFields(message.substring(mergedOffset), otherFields);
    } catch (IOException exception) {
      throw new IllegalStateException(
          "malformed message of " + message.size() + " bytes", exception);
    }
    return values;
  }

  private static void mergeFields(ByteString fields, MessageLite.Builder builder)
      throws IOException {
    if (!fields.isEmpty()) {
      CodedInputStream input = fields.newCodedInput();
      input.enableAliasing(true);
      builder.mergeFrom(input);
    }
  }
}

package io.ecstream.server.runtime;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/** Parses messages that a node wrote and a checksum has verified. */
public final class Protobufs {
  private Protobufs() {}

  /** Returns the message, whose bytes fields are views of {@code bytes}. */
  public static <T> T parseMessage(Parser<T> parser, ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    return parseInput(parser, input, bytes.size());
  }

  /** Returns the message, whose bytes fields are copies and so do not retain {@code bytes}. */
  public static <T> T parseCopy(Parser<T> parser, ByteString bytes) {
    return parseInput(parser, bytes.newCodedInput(), bytes.size());
  }

  private static <T> T parseInput(Parser<T> parser, CodedInputStream input, int byteCount) {
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("malformed message of " + byteCount + " bytes", exception);
    }
  }
}

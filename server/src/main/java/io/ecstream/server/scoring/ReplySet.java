package io.ecstream.server.scoring;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.PieceReply;
import org.jspecify.annotations.Nullable;

/** The first reply for each piece of a micro-batch, from any attempt. */
final class ReplySet {
  private final @Nullable PieceReply[] replies;
  private int replyCount;
  private boolean keepsProducts = true;

  ReplySet(int pieceCount) {
    replies = new PieceReply[pieceCount];
  }

  int getPieceCount() {
    return replies.length;
  }

  int getReplyCount() {
    return replyCount;
  }

  @Nullable PieceReply findReply(int pieceIndex) {
    return replies[pieceIndex];
  }

  /** Returns the reply of each piece, or null, in an array that later replies do not change. */
  @Nullable PieceReply[] copyReplies() {
    return replies.clone();
  }

  /** Returns false if that piece has already been answered. */
  boolean addReply(int pieceIndex, PieceReply reply) {
    if (replies[pieceIndex] != null) {
      return false;
    }
    replies[pieceIndex] = keepsProducts ? reply : copyGradient(reply);
    replyCount++;
    return true;
  }

  /** Keeps only gradients from now on. Products can have six times the bytes of their rows. */
  void dropProducts() {
    keepsProducts = false;
    for (int index = 0; index < replies.length; index++) {
      PieceReply reply = replies[index];
      replies[index] = reply == null ? null : copyGradient(reply);
    }
  }

  /** The copy retains no part of the frame. */
  private static PieceReply copyGradient(PieceReply reply) {
    if (reply.getGradient().isEmpty()) {
      return PieceReply.getDefaultInstance();
    }
    ByteString gradient = ByteString.copyFrom(reply.getGradient().asReadOnlyByteBuffer());
    return PieceReply.newBuilder().setGradient(gradient).build();
  }
}

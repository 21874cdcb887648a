package io.ecstream.server.metadata.command;

import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.RecentTokenList;
import java.util.Optional;

/**
 * The tokens of the calls of one kind that lack the client's precondition. Only its token tells a
 * delayed attempt of such a call from a new call, so none is evicted.
 */
public final class PermanentTokens {
  private final RecentTokenList.Builder tokens;

  public PermanentTokens(RecentTokenList stored) {
    tokens = stored.toBuilder();
  }

  /** Returns empty if no token was recorded. */
  public Optional<RecentTokenList> toMessage() {
    return tokens.getTokensCount() == 0 ? Optional.empty() : Optional.of(tokens.build());
  }

  public boolean containsToken(long token) {
    return tokens.getTokensList().contains(token);
  }

  /** Records a new {@code token}, or returns false if max_permanent_tokens are recorded. */
  public boolean tryRecordToken(long token, MetadataLimits limits) {
    if (tokens.getTokensCount() >= limits.getMaxPermanentTokens()) {
      return false;
    }
    tokens.addTokens(token);
    return true;
  }
}

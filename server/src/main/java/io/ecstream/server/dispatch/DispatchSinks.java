package io.ecstream.server.dispatch;

import java.util.List;

/**
 * The sinks of a dispatch, by their function. A sink can have several.
 *
 * @param allIds every sink that follows the updates of the dispatch
 * @param decoderIds they get the manifests and the replies
 * @param trainerIds under {@code lookahead}, they send the models to all other sinks
 * @param rowRecipientIds under {@code lookahead}, they get the labelled rows; includes {@code
 *     trainerIds}
 */
record DispatchSinks(
    List<String> allIds,
    List<String> decoderIds,
    List<String> trainerIds,
    List<String> rowRecipientIds) {

  /** Returns the sinks that get the models and not the labelled rows. */
  List<String> listFollowerIds() {
    return allIds.stream().filter(id -> !rowRecipientIds.contains(id)).toList();
  }
}

package io.ecstream.server.holder;

import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.MetadataState;
import java.util.List;

/** The nodes that may have input, results or models. */
public final class SurveyedNodes {
  private SurveyedNodes() {}

  /** Returns the sources and sinks that have ever opened a session. */
  public static List<String> listIds(MetadataState state) {
    return state.getMembers().getMembership().getMembersList().stream()
        .map(Member::getId)
        .filter(nodeId -> state.getSession(nodeId).getIncarnation() > 0)
        .toList();
  }
}

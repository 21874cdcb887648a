package io.ecstream.cli.produce;

import io.ecstream.cli.index.IndexSession;
import io.ecstream.cli.produce.InputMatcher.Candidate;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Selects the producer id of an input. */
record ProducerSelector(
    InputRegistry registry, InputMatcher matcher, Path indexDirectory, PrintWriter errors) {
  /**
   * Returns {@code namedId}, or the producer id that has sent the path or the first event of the
   * input, or else a new one. Returns nothing for an input without events.
   *
   * @param layouts start with the current columns
   */
  Optional<Candidate> selectProducer(
      List<InputLayout> layouts, @Nullable Path realPath, @Nullable String namedId)
      throws IOException, InterruptedException {
    List<Candidate> candidates =
        matcher.listCandidates(
            layouts,
            event ->
                namedId == null
                    ? registry.fetchProducers(realPath, event)
                    : List.of(registry.inspector().fetchState(namedId)));
    boolean mustVerifySkip = matcher.skipsChangedRows() && namedId == null;
    if (candidates.isEmpty()) {
      return selectNewProducer(layouts.getFirst(), candidates);
    }
    if (matcher.reader().isRegularFile() && (candidates.size() > 1 || mustVerifySkip)) {
      Optional<Candidate> candidate = matcher.findPrefixCandidate(candidates);
      if (candidate.isPresent()) {
        return candidate;
      }
      // Rows were inserted, removed, moved or labelled, so the committed ones are skipped by keys.
      if (mustVerifySkip && layouts.getFirst().hasIdColumn() && canSkipByKeys(candidates)) {
        matcher.requireSameIdSpelling(candidates);
        return selectNewProducer(layouts.getFirst(), candidates);
      }
    }
    if (mustVerifySkip) {
      matcher.requireSingleProducer(candidates);
    }
    return Optional.of(candidates.getFirst());
  }

  /** Appends -2, -3 and so on to the derived id while that is one of {@code otherInputs}. */
  private Optional<Candidate> selectNewProducer(InputLayout layout, List<Candidate> otherInputs)
      throws InterruptedException {
    FirstEvent firstEvent = layout.peekFirstEvent(matcher.reader());
    if (firstEvent == null) {
      return Optional.empty();
    }
    List<String> usedIds = otherInputs.stream().map(other -> other.state().producerId()).toList();
    String producerId = firstEvent.deriveProducerId(registry.idPrefix());
    for (int ordinal = 2; usedIds.contains(producerId); ordinal++) {
      producerId = firstEvent.deriveProducerId(registry.idPrefix()) + "-" + ordinal;
    }
    return Optional.of(new Candidate(layout, registry.inspector().fetchState(producerId)));
  }

  /** Returns whether each candidate was sent with ids, and its keys are indexed. */
  private boolean canSkipByKeys(List<Candidate> candidates)
      throws IOException, InterruptedException {
    for (Candidate candidate : candidates) {
      String producerId = candidate.state().producerId();
      if (!candidate.layout().canCompareIds(candidate.parseCursor()) && !candidate.lacksIdsHash()) {
        return false;
      }
      try (IndexSession session =
          new IndexSession(indexDirectory, registry, producerId, errors::println)) {
        if (!session.isIndexed(producerId, candidate.parseCursor().progress())) {
          return false;
        }
      }
    }
    return true;
  }
}

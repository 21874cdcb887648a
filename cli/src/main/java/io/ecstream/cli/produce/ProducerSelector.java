package io.ecstream.cli.produce;

import io.ecstream.cli.index.IndexSession;
import io.ecstream.cli.produce.InputMatcher.Candidate;
import io.ecstream.client.ProducerInspector.CommittedState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Selects the producer id of an input. */
record ProducerSelector(InputRegistry registry, InputMatcher matcher, Path indexDirectory) {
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
      if (mustVerifySkip && canSkipByKeys(candidates)) {
        return selectNewProducer(layouts.getFirst(), candidates);
      }
    }
    if (mustVerifySkip) {
      matcher.requireSingleProducer(candidates);
      requireMoreThanPath(candidates.getFirst());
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
    String producerId = firstEvent.deriveProducerId();
    for (int ordinal = 2; usedIds.contains(producerId); ordinal++) {
      producerId = firstEvent.deriveProducerId() + "-" + ordinal;
    }
    return Optional.of(new Candidate(layout, registry.inspector().fetchState(producerId)));
  }

  /** Returns whether each candidate was sent with this id column, and its keys are indexed. */
  private boolean canSkipByKeys(List<Candidate> candidates)
      throws IOException, InterruptedException {
    for (Candidate candidate : candidates) {
      String producerId = candidate.state().producerId();
      if (!candidate.layout().canCompareIds(candidate.parseCursor()) && !candidate.lacksIdsHash()) {
        return false;
      }
      try (IndexSession session = new IndexSession(indexDirectory, registry, producerId)) {
        if (!session.isIndexed(producerId, candidate.parseCursor().progress())) {
          return false;
        }
      }
    }
    return true;
  }

  /** A path alone does not show that an input is a corrected form of the one that was sent. */
  private void requireMoreThanPath(Candidate candidate) throws IOException, InterruptedException {
    CommittedState state = candidate.state();
    FirstEvent firstEvent = candidate.layout().peekFirstEvent(matcher.reader());
    if (!candidate.layout().canCompareIds(candidate.parseCursor())
        && (firstEvent == null
            || registry.fetchProducers(null, firstEvent).stream()
                .noneMatch(other -> other.producerId().equals(state.producerId())))) {
      throw new IllegalArgumentException(
          "%1$s has only its path in common with the input of producer '%2$s', whose first row is another event. Nothing was sent. To skip its %3$d committed events anyway, add --producer-id %2$s; to send all of it as new events, pass an unused --producer-id"
              .formatted(
                  matcher.reader().getInputName(), state.producerId(), state.committedSequence()));
    }
  }
}

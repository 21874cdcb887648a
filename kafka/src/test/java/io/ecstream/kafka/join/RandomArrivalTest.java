package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares the join with a reference, on shuffled records with random timestamps and keys. Some
 * records are absent, repeated or contradictory, and label ids collide with event ids.
 */
class RandomArrivalTest extends TopologyFixture {
  private static final int ID_COUNT = 60;

  /** {@code id} is null for a group's label, and {@code value} is x for an event or a result. */
  private record Input(
      String topic, String stream, @Nullable String id, @Nullable String labelId, int value) {}

  /** With a barrier after each record, every prefix that has a match writes it. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void writesTheEventsOfTheReference(long seed) {
    Random random = new Random(seed);
    windowSeconds = 250; // Each barrier takes a tick of 250 ms.
    List<Input> inputs = startJoinAndShuffleInputs(seed, random);

    List<String> output = new ArrayList<>();
    for (int count = 1; count <= inputs.size(); count++) {
      sendInput(inputs.get(count - 1), WINDOW_SECONDS * 1_000, random);
      output.addAll(readOutput());
      if (count % 100 == 0) {
        assertThat(output)
            .containsExactlyInAnyOrderElementsOf(computeOutput(inputs.subList(0, count)));
      }
    }
    expireIds(inputs, random);

    output.addAll(readOutput());
    assertThat(output)
        .hasSizeGreaterThan(ID_COUNT / 3)
        .containsExactlyInAnyOrderElementsOf(computeOutput(inputs));
    assertThat(skippedRecords).isNotEmpty().hasSameSizeAs(readDeadLetters());
    assertStoresAreEmpty();
  }

  /** A match that waits for a barrier is dropped only by a contradiction. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void writesEveryUncontradictedEventIfTheTimestampsAreWindowsApart(long seed) {
    Random random = new Random(seed);
    List<Input> inputs = startJoinAndShuffleInputs(seed, random);

    List<String> output = new ArrayList<>();
    for (int count = 1; count <= inputs.size(); count++) {
      sendInput(inputs.get(count - 1), 1 << 30, random);
      if (count % 100 == 0 || count == inputs.size()) {
        output.addAll(readOutput());
        List<Input> sent = inputs.subList(0, count);
        assertThat(output)
            .doesNotHaveDuplicates()
            .isSubsetOf(computeOutput(sent))
            .containsAll(computeUncontradictedOutput(sent));
      }
    }
    expireIds(inputs, random);

    assertThat(readOutput()).isEmpty();
    assertThat(computeUncontradictedOutput(inputs)).hasSizeGreaterThan(ID_COUNT / 3);
    assertThat(skippedRecords).isNotEmpty().hasSameSizeAs(readDeadLetters());
    assertStoresAreEmpty();
  }

  /** The join remembers an id until each of its events has a result. */
  private void expireIds(List<Input> inputs, Random random) {
    advanceClock(2 * windowSeconds + 3);
    for (Input input : inputs) {
      if (input.topic.equals("events")) {
        sendInput(new Input("results", input.stream, input.id, null, input.value), 1, random);
      }
    }
    advanceClock(windowSeconds + 3);
  }

  private List<Input> startJoinAndShuffleInputs(long seed, Random random) {
    matchesStreams = seed % 2 == 0;
    startJoin(1, true);
    List<Input> inputs = createInputs(random);
    Collections.shuffle(inputs, random);
    return inputs;
  }

  private List<Input> createInputs(Random random) {
    List<Input> inputs = new ArrayList<>();
    for (String stream : matchesStreams ? List.of("a", "b") : List.of("a")) {
      for (int index = 0; index < ID_COUNT; index++) {
        String id = Integer.toString(index);
        String labelId = random.nextBoolean() ? null : Integer.toString(random.nextInt(10));
        int x = inputs.size();
        addCopies(inputs, new Input("events", stream, id, labelId, x), random);
        addCopies(inputs, new Input("results", stream, id, null, x), random);
        if (random.nextInt(10) == 0) {
          inputs.add(new Input("events", stream, id, labelId, x + 1));
        }
        if (labelId == null || random.nextInt(10) == 0) {
          addLabels(inputs, stream, id, null, random);
        }
        if (index < 10) {
          addLabels(inputs, stream, null, id, random);
        }
      }
    }
    return inputs;
  }

  private static void addLabels(
      List<Input> inputs,
      String stream,
      @Nullable String id,
      @Nullable String labelId,
      Random random) {
    int label = random.nextInt(2);
    addCopies(inputs, new Input("labels", stream, id, labelId, label), random);
    if (random.nextInt(10) == 0) {
      inputs.add(new Input("labels", stream, id, labelId, 1 - label));
    }
  }

  private static void addCopies(List<Input> inputs, Input input, Random random) {
    int copyCount = random.nextInt(10) == 0 ? 0 : 1 + random.nextInt(2);
    inputs.addAll(Collections.nCopies(copyCount, input));
  }

  private void sendInput(Input input, int timestampBoundMillis, Random random) {
    String labelId = input.labelId == null ? "" : "'label_id':%s,".formatted(input.labelId);
    String value =
        switch (input.topic) {
          case "events" -> formatEvent(input) + "}";
          case "results" ->
              "{'stream':'%s','event_id':%s,'probability':%s}"
                  .formatted(input.stream, input.id, input.value / 1000.0);
          default ->
              "{%s%s%s'late':%d}"
                  .formatted(
                      matchesStreams ? "'depot':'%s',".formatted(input.stream) : "",
                      input.id == null ? "" : "'parcel':'%s',".formatted(input.id),
                      labelId,
                      input.value);
        };
    sendRecord(
        input.topic, random.nextBoolean() ? "a" : "b", value, random.nextInt(timestampBoundMillis));
  }

  /** Returns the JSON without its closing brace. */
  private static String formatEvent(Input event) {
    String labelId = event.labelId == null ? "" : ",'label_id':'%s'".formatted(event.labelId);
    return "{'depot':'%s','parcel':%s%s,'x':%d"
        .formatted(event.stream, event.id, labelId, event.value);
  }

  /** An event is written if some prefix has it, its result and its label, and no contradiction. */
  private static List<String> computeOutput(List<Input> inputs) {
    List<String> output = new ArrayList<>();
    for (Input event : selectInputs(inputs, "events").toList()) {
      List<Input> related = selectRelatedInputs(inputs, event);
      IntStream.rangeClosed(1, related.size())
          .mapToObj(count -> findMatch(event, related.subList(0, count)))
          .flatMap(Optional::stream)
          .findFirst()
          .ifPresent(output::add);
    }
    return output;
  }

  private static List<String> computeUncontradictedOutput(List<Input> inputs) {
    return selectInputs(inputs, "events")
        .flatMap(event -> findMatch(event, selectRelatedInputs(inputs, event)).stream())
        .toList();
  }

  /** Returns the labelled event if {@code related} has its three parts and no contradiction. */
  private static Optional<String> findMatch(Input event, List<Input> related) {
    List<Input> results = selectInputs(related, "results").toList();
    List<Integer> labels = selectInputs(related, "labels").map(Input::value).distinct().toList();
    if (!selectInputs(related, "events").toList().equals(List.of(event))
        || results.size() != 1
        || labels.size() != 1) {
      return Optional.empty();
    }
    return Optional.of(
        "%s %s,'late':%d,'served_prediction':%s}"
            .formatted(
                event.stream,
                formatEvent(event),
                labels.getFirst(),
                results.getFirst().value / 1000.0));
  }

  /** The first label of a group reaches {@code event}, unless a second one precedes the event. */
  private static List<Input> selectRelatedInputs(List<Input> inputs, Input event) {
    List<Input> related =
        inputs.stream()
            .filter(input -> input.stream.equals(event.stream))
            .filter(
                input ->
                    input.id != null
                        ? input.id.equals(event.id)
                        : Objects.equals(input.labelId, event.labelId))
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    List<Input> groupLabels = related.stream().filter(input -> input.id == null).toList();
    if (groupLabels.size() > 1) {
      boolean isContradicted = related.indexOf(groupLabels.getLast()) < related.indexOf(event);
      related.removeAll(isContradicted ? groupLabels : List.of(groupLabels.getLast()));
    }
    return related;
  }

  private static Stream<Input> selectInputs(List<Input> inputs, String topic) {
    return inputs.stream().filter(input -> input.topic.equals(topic)).distinct();
  }
}

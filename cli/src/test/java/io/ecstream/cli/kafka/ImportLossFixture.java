package io.ecstream.cli.kafka;

import static io.ecstream.cli.CommandResult.runForFailure;

import java.util.stream.Stream;

/** Runs a join of the input topic, which must report the same losses as an import. */
abstract class ImportLossFixture extends KafkaFixture {
  void createJoinTopics() throws Exception {
    createTopic(inputTopic + "-labels");
    createTopic(inputTopic + "-labelled");
  }

  /** A join ends only by a failure, so the input must have an invalid record. */
  String runJoinForFailure(String... options) throws Exception {
    Object[] arguments =
        listJoinArguments(inputTopic + "-labels", inputTopic + "-labelled", inputTopic + "-state");
    return runForFailure(Stream.concat(Stream.of(arguments), Stream.of(options)).toArray());
  }
}

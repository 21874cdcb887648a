package io.ecstream.cli.kafka;

import io.ecstream.kafka.loss.UncleanElectionCheck;
import picocli.CommandLine.Option;

/** The mixin that disables the {@link UncleanElectionCheck}. */
final class UncleanElectionOption {
  @Option(
      names = "--allow-unclean-election",
      description =
          "Accept a topic with unclean.leader.election.enable=true, and a written one with several replicas and min.insync.replicas=1, from which Kafka can lose records without a trace.")
  boolean allowsUncleanElection;
}

/**
 * The controllers' replicated log, on Apache Ratis. See docs/controllers.md.
 *
 * <p>{@link io.ecstream.server.consensus.RatisConsensus} runs on the role thread. {@code
 * RaftSupervisor} keeps one {@code RaftMember}, a started Ratis server, running. Each member begins
 * behind a closed {@code AdmissionGate}, which {@code AdmissionExchange} opens as far as {@code
 * AdmissionRule} allows. Ratis's messages travel through {@code RaftEndpoint} and {@code
 * RaftRequestHandler} on the connections between the controllers.
 */
package io.ecstream.server.consensus;

/**
 * The controllers' replicated log. See docs/reference/operations.md and journal/consensus-core.md.
 *
 * <p>{@code RaftCore} is Raft without I/O. {@link io.ecstream.server.consensus.RaftConsensus} runs
 * it on the role thread: {@code LogWriter} syncs its {@code RaftLog}, {@code LogApplier} applies
 * the committed entries, and {@code AdmissionExchange} lets it take part as far as {@code
 * AdmissionRule} allows.
 */
package io.ecstream.server.consensus;

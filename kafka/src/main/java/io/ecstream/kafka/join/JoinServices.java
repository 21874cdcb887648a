package io.ecstream.kafka.join;

import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The collaborators of the topology.
 *
 * @param maxRecordBytes the greatest size of a record that the join's producer sends
 * @param requestBarrier must not block
 * @param nanoTime measures the duration of a tick
 */
record JoinServices(
    int maxRecordBytes,
    Consumer<InputBarrier> requestBarrier,
    JoinCounters counters,
    Consumer<String> onSkip,
    LongSupplier nanoTime) {}

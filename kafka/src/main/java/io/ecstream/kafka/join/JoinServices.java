package io.ecstream.kafka.join;

import io.ecstream.kafka.DeadLetters;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The collaborators of the topology.
 *
 * @param maxRecordBytes the greatest size of a record that the join's producer sends
 * @param requestBarrier must not block
 * @param onInvalidRecord gets a skipped record before its offset can be committed
 * @param nanoTime measures the duration of a tick
 */
record JoinServices(
    int maxRecordBytes,
    Consumer<InputBarrier> requestBarrier,
    JoinCounters counters,
    Consumer<String> onSkip,
    Consumer<DeadLetters.Letter> onInvalidRecord,
    LongSupplier nanoTime) {}

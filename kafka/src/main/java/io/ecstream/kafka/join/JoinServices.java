package io.ecstream.kafka.join;

import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.format.EventFormat;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The collaborators of the topology.
 *
 * @param latestFormat reflects the job updates that preceded the record being processed
 * @param maxRecordBytes the greatest size of a record that the join's producer sends
 * @param requestBarrier must not block
 * @param onInvalidRecord gets the problem of a skipped record
 * @param deadLetters null to discard the skipped records
 * @param nanoTime measures the duration of a tick
 */
record JoinServices(
    Supplier<EventFormat> latestFormat,
    int maxRecordBytes,
    Consumer<InputBarrier> requestBarrier,
    JoinCounters counters,
    Consumer<String> onSkip,
    Consumer<String> onInvalidRecord,
    @Nullable DeadLetters deadLetters,
    LongSupplier nanoTime) {}

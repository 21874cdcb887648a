package io.ecstream.server.results;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;
import io.ecstream.verify.workload.EventGenerator;
import io.ecstream.verify.workload.SyntheticData;
import io.ecstream.verify.workload.Workload;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Prints the CPU time per result of a scan of 50,000 freight results. Compile it against
 * target/launch/lib, and run it with that directory on the class path.
 */
public final class ScanCost {
  private static final int BATCH_ROWS = 500;
  private static final int BATCH_COUNT = 100;

  public static void main(String[] arguments) {
    Workload workload =
        new Workload(SyntheticData.FREIGHT.createJob(40), SyntheticData.FREIGHT, 1, 0.02);
    List<ResultBatch> batches = new ArrayList<>();
    for (long offset = 0; offset < BATCH_COUNT * BATCH_ROWS; offset += BATCH_ROWS) {
      long[] eventIds = LongStream.range(offset, offset + BATCH_ROWS).toArray();
      batches.add(
          ResultBatch.newBuilder()
              .setBatch(offset / BATCH_ROWS)
              .setFirstOffset(offset)
              .setPackedEvents(
                  EventPacker.packEvents(
                      EventGenerator.generateEvents(workload, eventIds).toBuilder()
                          .clearFeatures()
                          .build()))
              .setPredictions(ByteString.copyFrom(new byte[BATCH_ROWS * Double.BYTES]))
              .build());
    }
    EventView pool = new EventView(workload.viewRows(0, workload.getRowCount()).build());
    List<String> streams =
        IntStream.range(0, workload.getRowCount()).mapToObj(pool::getStream).distinct().toList();
    List<SubscriptionFilter> named =
        IntStream.range(0, streams.size() / 10)
            .mapToObj(index -> streams.subList(10 * index, 10 * index + 10))
            .map(names -> new SubscriptionFilter(StreamFilter.newBuilder().addAllNames(names).build()))
            .toList();
    SubscriptionFilter all = new SubscriptionFilter(StreamFilter.getDefaultInstance());
    List<SubscriptionFilter> shards =
        IntStream.range(0, 8).mapToObj(shard -> all.selectShards(8, List.of(shard))).toList();
    for (int round = 0; round < 4; round++) {
      System.out.printf(
          "ns per result: 1,000 filters %.0f, 1 filter %.0f, 8 shards %.0f%n",
          measureScans(named, batches),
          measureScans(named.subList(500, 501), batches),
          measureScans(shards, batches));
    }
  }

  private static double measureScans(List<SubscriptionFilter> filters, List<ResultBatch> batches) {
    FilterIndex index = new FilterIndex(filters.stream().map(SubscriptionFilter::getMessage).toList());
    List<FilterScan.Query> queries =
        filters.stream().map(filter -> new FilterScan.Query(filter, 0, 4 << 20)).toList();
    int scanCount = 100;
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int scan = 0; scan < scanCount; scan++) {
      new FilterScan(index, queries).scanBatches(batches);
    }
    long nanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    return (double) nanos / scanCount / (BATCH_COUNT * BATCH_ROWS);
  }
}

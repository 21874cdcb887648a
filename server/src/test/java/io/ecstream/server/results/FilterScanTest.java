package io.ecstream.server.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.StreamShards;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The result at offset n has the stream s(n % 30) and the event id n, and each third a label. */
class FilterScanTest {
  private static final int BATCH_ROWS = 100;
  private static final int END_OFFSET = 5 * BATCH_ROWS;
  private static final int UNLIMITED_BYTES = 1 << 20;

  private final List<ResultBatch> batches =
      IntStream.range(0, END_OFFSET / BATCH_ROWS).mapToObj(FilterScanTest::createBatch).toList();

  @Test
  void selectsEachMatchOnceForOverlappingFiltersAndShards() {
    SubscriptionFilter all = createFilter(StreamFilter.newBuilder());
    SubscriptionFilter prefix =
        createFilter(StreamFilter.newBuilder().addPrefixes("s1").addPrefixes("s").addNames("s12"));
    List<FilterScan.Query> queries =
        List.of(
            createQuery(prefix, 0),
            createQuery(prefix, 250),
            createQuery(prefix.selectShards(3, List.of(1)), 7),
            createQuery(all.selectShards(3, List.of(0, 2)), 0),
            createQuery(all.selectShards(8, List.of(2)), 100),
            createQuery(createFilter(StreamFilter.newBuilder().addNames("s1").addNames("t")), 0),
            createQuery(createFilter(StreamFilter.newBuilder().setUnlabelledOnly(true)), 499));

    List<FilterScan.Selection> selections = scanBatches(queries);

    for (int index = 0; index < queries.size(); index++) {
      assertThat(selections.get(index).endOffset()).isEqualTo(END_OFFSET);
      assertThat(readOffsets(selections.get(index)))
          .isNotEmpty()
          .isEqualTo(listMatches(queries.get(index), END_OFFSET));
    }
  }

  /** Each stream's queries take 32 KB, so those of all streams would exceed the test's heap. */
  @Test
  void scansManyStreamsThatEachMatchThousandsOfQueries() {
    int rowCount = 100_000;
    EventColumnsBuilder events = new EventColumnsBuilder();
    for (int row = 0; row < rowCount; row++) {
      events.addEvent(Event.createLabelled("s" + row, row, 1, new double[0]));
    }
    ResultBatch batch =
        ResultBatch.newBuilder()
            .setPackedEvents(EventPacker.packEvents(events.takeColumns()))
            .setPredictions(ByteString.copyFrom(new byte[rowCount * Double.BYTES]))
            .build();
    SubscriptionFilter unlabelled = createFilter(StreamFilter.newBuilder().setUnlabelledOnly(true));
    SubscriptionFilter prefix = createFilter(StreamFilter.newBuilder().addPrefixes("s"));
    List<FilterScan.Query> queries =
        new ArrayList<>(Collections.nCopies(8000, createQuery(unlabelled, 0)));
    queries.add(createQuery(prefix, rowCount - 1));
    FilterIndex index = new FilterIndex(List.of(unlabelled.getMessage(), prefix.getMessage()));

    List<FilterScan.Selection> selections =
        new FilterScan(index, queries).scanBatches(List.of(batch));

    assertThat(selections).allMatch(selection -> selection.endOffset() == rowCount);
    assertThat(Columns.countResults(selections.getLast().results().getRows())).isEqualTo(1);
  }

  @Test
  void aFullQueryStopsAtItsNextMatchWhileTheOthersContinue() {
    SubscriptionFilter filter = createFilter(StreamFilter.newBuilder().addNames("s5"));
    List<FilterScan.Query> queries =
        List.of(
            new FilterScan.Query(filter, 10, 0),
            new FilterScan.Query(filter, 10, 1),
            createQuery(filter, 10));

    List<FilterScan.Selection> selections = scanBatches(queries);

    assertThat(selections).map(FilterScan.Selection::endOffset).containsExactly(35L, 65L, 500L);
    assertThat(selections)
        .map(FilterScan.Selection::isStoppedAtMatch)
        .containsExactly(true, true, false);
    assertThat(selections.get(0).results().hasRows()).isFalse();
    assertThat(readOffsets(selections.get(1))).containsExactly(35L);
    assertThat(readOffsets(selections.get(2))).isEqualTo(listMatches(queries.get(2), END_OFFSET));
  }

  private List<FilterScan.Selection> scanBatches(List<FilterScan.Query> queries) {
    FilterIndex index =
        new FilterIndex(queries.stream().map(query -> query.filter().getMessage()).toList());
    return new FilterScan(index, queries).scanBatches(batches);
  }

  /** Also compares each row's stream and id with those of its offset. */
  private static List<Long> readOffsets(FilterScan.Selection selection) {
    FilteredResults results = selection.results();
    int rowCount = Columns.countResults(results.getRows());
    ByteBuffer offsets =
        Columns.viewColumn(EventPacker.unpackIntegers(results.getOffsets(), rowCount));
    EventView events = new EventView(results.getRows().getEvents());
    return IntStream.range(0, rowCount)
        .mapToObj(
            row -> {
              long offset = offsets.getLong();
              assertThat(events.getEventId(row)).isEqualTo(offset);
              assertThat(events.getStream(row)).isEqualTo(getStream(offset));
              return offset;
            })
        .toList();
  }

  private static List<Long> listMatches(FilterScan.Query query, long endOffset) {
    return LongStream.range(query.startOffset(), endOffset)
        .filter(offset -> isMatch(query.filter(), offset))
        .boxed()
        .toList();
  }

  private static boolean isMatch(SubscriptionFilter filter, long offset) {
    StreamFilter message = filter.getMessage();
    String stream = getStream(offset);
    byte[] bytes = stream.getBytes(StandardCharsets.UTF_8);
    return (message.getNamesCount() + message.getPrefixesCount() == 0
            || message.getNamesList().contains(stream)
            || message.getPrefixesList().stream().anyMatch(stream::startsWith))
        && !(message.getUnlabelledOnly() && offset % 3 == 0)
        && (filter.getShardCount() == 0
            || filter.containsShard(
                StreamShards.computeShard(bytes, bytes.length, filter.getShardCount())));
  }

  private static FilterScan.Query createQuery(SubscriptionFilter filter, long startOffset) {
    return new FilterScan.Query(filter, startOffset, UNLIMITED_BYTES);
  }

  private static SubscriptionFilter createFilter(StreamFilter.Builder filter) {
    return new SubscriptionFilter(filter.build());
  }

  private static String getStream(long offset) {
    return "s" + offset % 30;
  }

  private static ResultBatch createBatch(int batch) {
    EventColumnsBuilder events = new EventColumnsBuilder();
    for (int offset = batch * BATCH_ROWS; offset < (batch + 1) * BATCH_ROWS; offset++) {
      events.addEvent(
          offset % 3 == 0
              ? Event.createLabelled(getStream(offset), offset, 1, new double[0])
              : Event.createUnlabelled(getStream(offset), offset));
    }
    return ResultBatch.newBuilder()
        .setBatch(batch)
        .setFirstOffset((long) batch * BATCH_ROWS)
        .setPackedEvents(EventPacker.packEvents(events.takeColumns()))
        .setPredictions(ByteString.copyFrom(new byte[BATCH_ROWS * Double.BYTES]))
        .build();
  }
}

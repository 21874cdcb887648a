package io.ecstream.server.results;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class StreamDictionaryTest {
  private static final int ROW_COUNT = 500;

  private final MemoryAccount memory = new MemoryAccount(MemoryAccount.MIN_HEAP_BYTES);
  private final MemoryBudget budget = memory.getBudget(MemoryUse.STREAM_DICTIONARIES);

  @Test
  void theDictionariesOfAThousandCallsStayWithinTheBudget() {
    List<StreamDictionary> dictionaries =
        Stream.generate(() -> new StreamDictionary(budget)).limit(1024).toList();
    for (int index = 0; index < 4; index++) {
      ResultBatch batch = createBatch(index);

      assertThat(dictionaries.stream().map(dictionary -> dictionary.indexStreams(batch)).toList())
          .contains(batch)
          .anyMatch(sent -> !sent.getIndexedStreams().isEmpty());
      assertThat(budget.getUsedBytes()).isBetween(1L << 20, memory.getMaxQueueBytes());
    }

    dictionaries.forEach(StreamDictionary::releaseMemory);
    dictionaries.getFirst().indexStreams(createBatch(0));
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void aCallStartsANewDictionaryAfterItHadToFreeItsOwn() {
    StreamDictionary dictionary = new StreamDictionary(budget);
    ResultBatch first = dictionary.indexStreams(createBatch(0));
    memory.getBudget(MemoryUse.METADATA).setBytes(MemoryAccount.MIN_HEAP_BYTES);
    dictionary.indexStreams(createBatch(1));
    assertThat(budget.getUsedBytes()).isZero();

    memory.getBudget(MemoryUse.METADATA).setBytes(0);

    assertThat(dictionary.indexStreams(createBatch(0))).isEqualTo(first);
  }

  private static ResultBatch createBatch(int batchIndex) {
    ByteBuffer lengths =
        ByteBuffer.allocate(ROW_COUNT * Short.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    while (lengths.hasRemaining()) {
      lengths.putShort((short) 36);
    }
    String names =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> new UUID(batchIndex, row).toString())
            .collect(Collectors.joining());
    EventColumns events =
        EventColumns.newBuilder()
            .setStreamLengths(ByteString.copyFrom(lengths.flip()))
            .setStreamNames(ByteString.copyFromUtf8(names))
            .setEventIds(ByteString.copyFrom(new byte[ROW_COUNT * Long.BYTES]))
            .build();
    return ResultBatch.newBuilder().setPackedEvents(EventPacker.packEvents(events)).build();
  }
}

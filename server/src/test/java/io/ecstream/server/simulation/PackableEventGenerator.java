package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Job;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;

/** Creates events with decimal features; some requests have text ids or served predictions. */
final class PackableEventGenerator extends EventGenerator {
  private final RandomGenerator random;

  PackableEventGenerator(RandomGenerator random, Job job) {
    super(random, job);
    this.random = random;
  }

  @Override
  EventColumns createEvents() {
    EventColumns events = super.createEvents();
    int servedCount = random.nextInt(3) == 0 ? Columns.countEvents(events) : 0;
    return (random.nextInt(3) == 0 ? convertToTextIds(events) : events)
        .toBuilder()
            .setServedPredictions(
                createColumn(
                    servedCount, () -> random.nextBoolean() ? random.nextDouble() : Double.NaN))
            .build();
  }

  @Override
  double drawFeature() {
    double value = super.drawFeature();
    return random.nextInt(30) == 0 ? value : Math.rint(value * 10) / 10;
  }

  /** Replaces the first id, and about half of the others, by text. */
  private EventColumns convertToTextIds(EventColumns events) {
    int eventCount = Columns.countEvents(events);
    EventView view = new EventView(events);
    ByteBuffer eventIds = LittleEndian.allocateBytes(eventCount * Long.BYTES);
    ByteBuffer lengths = LittleEndian.allocateBytes(eventCount * Character.BYTES);
    StringBuilder textIds = new StringBuilder();
    for (int row = 0; row < eventCount; row++) {
      String textId = row == 0 || random.nextBoolean() ? "id-" + view.getEventId(row) : "";
      eventIds.putLong(textId.isEmpty() ? view.getEventId(row) : 0);
      lengths.putChar((char) textId.length());
      textIds.append(textId);
    }
    return events.toBuilder()
        .setEventIds(ByteString.copyFrom(eventIds.flip()))
        .setTextIdLengths(ByteString.copyFrom(lengths.flip()))
        .setTextIds(ByteString.copyFromUtf8(textIds.toString()))
        .build();
  }
}

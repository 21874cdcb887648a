package io.ecstream.peer.flink.job;

import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;
import static io.ecstream.peer.flink.common.RecordFormat.FEATURE_COUNT;
import static io.ecstream.peer.flink.common.RecordFormat.viewValues;

import io.ecstream.core.model.Feature;
import java.nio.DoubleBuffer;
import java.util.List;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Standardizes an event record in place, in the parallel sources, to unload the serial trainer. */
final class EventDeserializer implements KafkaRecordDeserializationSchema<byte[]> {
  private static final long serialVersionUID = 1;

  private final double[] offsets;
  private final double[] scales;

  EventDeserializer(List<Feature> features) {
    offsets = features.stream().mapToDouble(Feature::offset).toArray();
    scales = features.stream().mapToDouble(Feature::scale).toArray();
  }

  @Override
  public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<byte[]> output) {
    standardizeFeatures(record.value());
    output.collect(record.value());
  }

  private void standardizeFeatures(byte[] events) {
    DoubleBuffer values = viewValues(events);
    double[] column = new double[BATCH_SIZE];
    for (int feature = 0; feature < FEATURE_COUNT; feature++) {
      values.get(feature * BATCH_SIZE, column);
      double offset = offsets[feature];
      double factor = 1 / scales[feature];
      for (int row = 0; row < BATCH_SIZE; row++) {
        column[row] = Double.isNaN(column[row]) ? 0 : (column[row] - offset) * factor;
      }
      values.put(feature * BATCH_SIZE, column);
    }
  }

  @Override
  public TypeInformation<byte[]> getProducedType() {
    return PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;
  }
}

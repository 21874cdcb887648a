package io.ecstream.peer.flink.job;

import static io.ecstream.peer.flink.common.ModelParameters.FEATURE_COUNT;
import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;
import static io.ecstream.peer.flink.common.RecordFormat.getFeaturesIndex;
import static io.ecstream.peer.flink.common.RecordFormat.wrapRecord;

import io.ecstream.peer.flink.common.ModelParameters;
import java.nio.DoubleBuffer;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.connector.kafka.source.reader.deserializer.KafkaRecordDeserializationSchema;
import org.apache.flink.util.Collector;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Standardizes an event record in place, in the parallel sources, to unload the serial trainer. */
final class EventDeserializer implements KafkaRecordDeserializationSchema<byte[]> {
  private static final long serialVersionUID = 1;

  private final double[] offsets = ModelParameters.createOffsets();
  private final double[] scales = ModelParameters.createScales();

  @Override
  public void deserialize(ConsumerRecord<byte[], byte[]> record, Collector<byte[]> output) {
    standardizeFeatures(record.value());
    output.collect(record.value());
  }

  void standardizeFeatures(byte[] events) {
    DoubleBuffer values = wrapRecord(events).asDoubleBuffer();
    double[] features = new double[FEATURE_COUNT];
    for (int row = 0; row < BATCH_SIZE; row++) {
      values.get(getFeaturesIndex(row), features);
      for (int index = 0; index < FEATURE_COUNT; index++) {
        features[index] = (features[index] - offsets[index]) / scales[index];
      }
      values.put(getFeaturesIndex(row), features);
    }
  }

  @Override
  public TypeInformation<byte[]> getProducedType() {
    return PrimitiveArrayTypeInfo.BYTE_PRIMITIVE_ARRAY_TYPE_INFO;
  }
}

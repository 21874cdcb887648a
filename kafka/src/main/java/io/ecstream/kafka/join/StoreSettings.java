package io.ecstream.kafka.join;

import java.util.Map;
import org.apache.kafka.streams.state.RocksDBConfigSetter;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.Options;

/** The join's RocksDB options. Kafka Streams creates an instance per store. */
public final class StoreSettings implements RocksDBConfigSetter {
  @Override
  public void setConfig(String storeName, Options options, Map<String, Object> settings) {
    // The field names repeat in every event.
    options.setCompressionType(CompressionType.ZSTD_COMPRESSION);
    // Universal compaction, the default, keeps deleted data of up to twice the size of the live
    // data.
    options.setCompactionStyle(CompactionStyle.LEVEL);
    // The first lookup of each id is a miss, so the last level needs Bloom filters too.
    options.setOptimizeFiltersForHits(false);
  }

  @Override
  public void close(String storeName, Options options) {}
}

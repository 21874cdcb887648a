package io.ecstream.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentFileWriterTest {
  @Test
  void aRestoredHistorySegmentHasTheSpaceThatTheLogNeedsOnAFullDisk(@TempDir Path directory)
      throws IOException {
    try (FileDisk disk = new FileDisk(directory)) {
      SegmentFileWriter writer = SegmentFileWriter.createForHistory(disk, new SplittableRandom(1));
      writer.appendRecord(ByteString.copyFromUtf8("mark"), ByteString.EMPTY);
      writer.syncRecords();

      LogLayout layout = LogLayout.forHistory(disk.getTotalBytes());
      assertThat(disk.getFileBytes(layout.formatFileName(0))).isEqualTo(layout.segmentBytes());
      SegmentReader.Content content = SegmentReader.readSegment(disk, layout.formatFileName(0));
      assertThat(content.frames()).hasSize(1);
      assertThat(content.isDamaged()).isFalse();
    }
  }
}

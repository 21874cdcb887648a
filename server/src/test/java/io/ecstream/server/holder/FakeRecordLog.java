package io.ecstream.server.holder;

import com.google.protobuf.ByteString;
import io.ecstream.server.storage.RecordLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;

/** A log whose appends and reads complete when the test says so. */
public final class FakeRecordLog implements RecordLog {
  record FakeRecord(ByteString key, ByteString value) implements StoredRecord {
    @Override
    public ByteString getKey() {
      return key;
    }

    @Override
    public int getValueBytes() {
      return value.size();
    }

    @Override
    public boolean isRecoverable() {
      return true;
    }
  }

  final Queue<Consumer<Optional<StoredRecord>>> appendCompletions = new ArrayDeque<>();
  final List<StoredRecord> releasedRecords = new ArrayList<>();
  private final List<StoredRecord> recoveredRecords;
  private final Queue<Runnable> pendingReads = new ArrayDeque<>();

  public FakeRecordLog(StoredRecord... recoveredRecords) {
    this.recoveredRecords = List.of(recoveredRecords);
  }

  void finishReads() {
    while (!pendingReads.isEmpty()) {
      pendingReads.remove().run();
    }
  }

  @Override
  public List<StoredRecord> takeRecoveredRecords() {
    return recoveredRecords;
  }

  @Override
  public void append(
      ByteString key, ByteString value, Consumer<Optional<StoredRecord>> completion) {
    appendCompletions.add(completion);
  }

  @Override
  public void read(StoredRecord record, Consumer<Optional<ByteString>> completion) {
    pendingReads.add(() -> completion.accept(Optional.of(((FakeRecord) record).value())));
  }

  @Override
  public void release(StoredRecord record) {
    releasedRecords.add(record);
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void poll() {}
}

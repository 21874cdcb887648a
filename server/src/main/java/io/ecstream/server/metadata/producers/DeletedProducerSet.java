package io.ecstream.server.metadata.producers;

import io.ecstream.server.wire.MetadataSnapshot;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.UUID;

/**
 * The tombstones of deleted producer ids, as a sorted array of 64-bit hashes. With 1,000,000 of
 * them, an unused id counts as deleted with a probability of 5e-14.
 */
final class DeletedProducerSet {
  private long[] hashes;
  private int count;

  DeletedProducerSet(MetadataSnapshot snapshot) {
    count = snapshot.getDeletedProducerHashesCount();
    hashes = new long[count];
    Arrays.setAll(hashes, snapshot::getDeletedProducerHashes);
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    Arrays.stream(hashes, 0, count).forEach(snapshot::addDeletedProducerHashes);
  }

  int getCount() {
    return count;
  }

  boolean containsId(String producerId) {
    return findIndex(computeHash(producerId)) >= 0;
  }

  void addId(String producerId) {
    long hash = computeHash(producerId);
    int insertionIndex = -findIndex(hash) - 1;
    if (insertionIndex < 0) {
      return;
    }
    if (count == hashes.length) {
      hashes = Arrays.copyOf(hashes, count + count / 4 + 1);
    }
    System.arraycopy(hashes, insertionIndex, hashes, insertionIndex + 1, count - insertionIndex);
    hashes[insertionIndex] = hash;
    count++;
  }

  void removeId(String producerId) {
    int index = findIndex(computeHash(producerId));
    if (index >= 0) {
      count--;
      System.arraycopy(hashes, index + 1, hashes, index, count - index);
    }
  }

  private int findIndex(long hash) {
    return Arrays.binarySearch(hashes, 0, count, hash);
  }

  static long computeHash(String producerId) {
    UUID digest = UUID.nameUUIDFromBytes(producerId.getBytes(StandardCharsets.UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}

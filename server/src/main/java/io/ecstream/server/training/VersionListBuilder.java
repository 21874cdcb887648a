package io.ecstream.server.training;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.server.wire.ModelVersion;
import java.util.ArrayList;
import java.util.List;

/** Lists the models that score some micro-batches, with each version once. */
public final class VersionListBuilder {
  private final List<ModelVersion.Builder> versions = new ArrayList<>();
  private long lastVersion;

  /** Call in the order of the micro-batches. */
  public void addBatch(long batch, Model model) {
    if (versions.isEmpty() || model.getVersion() != lastVersion) {
      versions.add(
          ModelVersion.newBuilder()
              .setCoefficients(
                  UnsafeByteOperations.unsafeWrap(
                      LittleEndian.encodeDoubles(model.getCoefficients()))));
      lastVersion = model.getVersion();
    }
    versions.getLast().addBatches(batch);
  }

  public List<ModelVersion> build() {
    return versions.stream().map(ModelVersion.Builder::build).toList();
  }
}

package io.ecstream.core.model;

import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The part of a job that standardizing rows and computing their gradient need. Little-endian:
 *
 * <pre>
 * int8      flags: 1 for the squared loss, 2 for the adaptive optimizer, 4 for a label_scale
 * float64   gradient_clip
 * float64   with flag 4, from cluster version 6 on: label_scale
 * float64[] offset and scale of each feature
 * </pre>
 */
public final class RowParameters {
  private static final int SQUARED_FLAG = 1;
  private static final int ADAPTIVE_FLAG = 2;
  private static final int LABEL_SCALE_FLAG = 4;

  private RowParameters() {}

  /** Returns a learner that standardizes and computes gradients like that of the encoded job. */
  public static Learner createLearner(ByteBuffer parameters) {
    ByteBuffer source = LittleEndian.viewBytes(parameters);
    int flags = source.get();
    OptimizerSettings.Type type =
        (flags & ADAPTIVE_FLAG) != 0 ? OptimizerSettings.Type.ADAPTIVE : OptimizerSettings.Type.SGD;
    Loss loss = (flags & SQUARED_FLAG) != 0 ? Loss.SQUARED : Loss.LOGISTIC;
    OptimizerSettings optimizer = new OptimizerSettings(type, 0, 0, 0, source.getDouble());
    double labelScale = (flags & LABEL_SCALE_FLAG) != 0 ? source.getDouble() : LabelScale.DEFAULT;
    List<Feature> features = new ArrayList<>();
    while (source.hasRemaining()) {
      features.add(
          new Feature(Integer.toString(features.size()), source.getDouble(), source.getDouble()));
    }
    return new Learner(
        new Job(
            features,
            Collections.nCopies(features.size(), 0.0),
            0,
            loss,
            optimizer,
            1,
            InputColumns.DEFAULTS,
            HashSettings.DEFAULTS,
            List.of(),
            labelScale));
  }

  static byte[] encodeJob(Job job) {
    boolean hasLabelScale = job.labelScale() != LabelScale.DEFAULT;
    int valueCount = (hasLabelScale ? 2 : 1) + 2 * job.getFeatureCount();
    ByteBuffer target = ByteBuffer.allocate(1 + valueCount * Double.BYTES);
    target.order(ByteOrder.LITTLE_ENDIAN);
    int flags =
        (job.loss() == Loss.SQUARED ? SQUARED_FLAG : 0)
            | (job.optimizer().type() == OptimizerSettings.Type.ADAPTIVE ? ADAPTIVE_FLAG : 0)
            | (hasLabelScale ? LABEL_SCALE_FLAG : 0);
    target.put((byte) flags).putDouble(job.optimizer().gradientClip());
    if (hasLabelScale) {
      target.putDouble(job.labelScale());
    }
    job.features()
        .forEach(feature -> target.putDouble(feature.offset()).putDouble(feature.scale()));
    return target.array();
  }
}

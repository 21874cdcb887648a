package io.ecstream.core.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;

/**
 * The canonical encoding of a job, which docs/internals/formats.md specifies. Clusters store its
 * digest, so a change of the encoding locks them out of their data: append a new key last, and only
 * if its value is not the default.
 */
final class JobFingerprint {
  private final StringBuilder encoding = new StringBuilder();

  private JobFingerprint() {}

  static String computeFingerprint(Job job) {
    JobFingerprint fingerprint = new JobFingerprint();
    fingerprint.appendJob(job);
    return UUID.nameUUIDFromBytes(fingerprint.encoding.toString().getBytes(UTF_8)).toString();
  }

  private void appendJob(Job job) {
    for (int index = 0; index < job.getFeatureCount(); index++) {
      Feature feature = job.features().get(index);
      appendText("name", feature.name());
      appendDouble("offset", feature.offset());
      appendDouble("scale", feature.scale());
      appendDouble("weight", job.initialWeights().get(index));
      if (feature.category() != null) {
        appendText("category", feature.category());
      }
      if (feature.match() != CategoryMatch.LOOSE) {
        appendEnum("match", feature.match());
      }
      if (feature.isHashed()) {
        appendLine("keep_latest", Integer.toString(feature.keepLatest()));
      }
    }
    appendDouble("intercept", job.initialIntercept());
    appendEnum("loss", job.loss());
    appendOptimizer(job.optimizer());
    appendLine("max_events", Integer.toString(job.maxBatchEvents()));
    if (job.hasHashedColumns()) {
      appendLine("hash_bits", Integer.toString(job.hashing().bits()));
    }
    for (HashSettings.Cross cross : job.hashing().crosses()) {
      cross.listColumns().forEach(name -> appendText("cross", name));
    }
    for (Challenger challenger : job.challengers()) {
      appendText("challenger", challenger.name());
      appendOptimizer(challenger.optimizer());
    }
    if (job.labelScale() != LabelScale.DEFAULT) {
      appendDouble("label_scale", job.labelScale());
    }
  }

  private void appendOptimizer(OptimizerSettings optimizer) {
    appendEnum("type", optimizer.type());
    appendDouble("learning_rate", optimizer.learningRate());
    appendDouble("l1", optimizer.l1());
    appendDouble("l2", optimizer.l2());
    appendDouble("gradient_clip", optimizer.gradientClip());
  }

  private void appendText(String key, String value) {
    appendLine(key, HexFormat.of().formatHex(value.getBytes(UTF_8)));
  }

  private void appendDouble(String key, double value) {
    appendLine(key, HexFormat.of().toHexDigits(Double.doubleToLongBits(value)));
  }

  private void appendEnum(String key, Enum<?> value) {
    appendLine(key, value.name().toLowerCase(Locale.ROOT));
  }

  private void appendLine(String key, String value) {
    encoding.append(key).append('=').append(value).append('\n');
  }
}

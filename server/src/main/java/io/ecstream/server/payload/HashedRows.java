package io.ecstream.server.payload;

import com.google.protobuf.UnsafeByteOperations;
import io.ecstream.core.model.HashedLookup;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.packing.ColumnSelection;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.protocol.v1.PackedEvents;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides the features of a micro-batch between sinks and processors. A lookup is not linear, so it
 * cannot run on coded data: the hashed columns are the {@code features} of the manifest, and the
 * pieces have zeros instead. Every method also takes a job without hashed columns.
 */
public final class HashedRows {
  /** A micro-batch that a sink scores. */
  public interface ScoringInput {
    /** Returns the events of its manifest. */
    PackedEvents events();

    Learner learner();

    Model model();
  }

  private HashedRows() {}

  /** Returns the events of the manifest of {@code rows}. */
  public static PackedEvents addHashedColumns(
      PackedEvents resultColumns, Rows rows, Learner learner) {
    if (!learner.hasHashedColumns()) {
      return resultColumns;
    }
    FloatMatrix hashed = ColumnSelection.selectColumns(rows.features(), learner.getHashedIndexes());
    return resultColumns.toBuilder()
        .setFeatures(UnsafeByteOperations.unsafeWrap(hashed.viewBytes()))
        .build();
  }

  /** Returns the rows that the processors compute on. */
  public static Rows clearHashedColumns(Rows rows, Learner learner) {
    if (!learner.hasHashedColumns()) {
      return rows;
    }
    FloatMatrix dense = ColumnSelection.clearColumns(rows.features(), learner.getHashedIndexes());
    return new Rows(dense, rows.isStandardized(), rows.labels(), rows.sampleWeights());
  }

  /** Returns the model after {@code rows}, which are a micro-batch or its labelled rows. */
  public static Model updateModel(Rows rows, Learner learner, Model model) {
    if (!learner.hasHashedColumns()) {
      return rows.updateModel(learner, model);
    }
    Rows standardized = rows.unpackFeatures(learner);
    return learner.updateModel(
        model,
        standardized.features().viewBytes(),
        standardized.labels().asReadOnlyByteBuffer(),
        standardized.sampleWeights().asReadOnlyByteBuffer());
  }

  /** Returns each row's sum of hashed weights for each input, or null if its job has none. */
  public static List<double @Nullable []> sumHashedWeights(List<? extends ScoringInput> inputs) {
    List<HashedLookup> lookups = new ArrayList<>();
    for (ScoringInput input : inputs) {
      if (input.learner().hasHashedColumns()) {
        FloatMatrix columns =
            new FloatMatrix(
                ByteStrings.viewArray(input.events().getFeatures()),
                input.events().getEventCount(),
                input.learner().getHashedIndexes().length);
        lookups.add(input.learner().prepareLookup(input.model(), columns));
      }
    }
    Iterator<double[]> hashedSums = HashedLookup.sumWeights(lookups).iterator();
    List<double @Nullable []> sums = new ArrayList<>();
    inputs.forEach(
        input -> sums.add(input.learner().hasHashedColumns() ? hashedSums.next() : null));
    return sums;
  }
}

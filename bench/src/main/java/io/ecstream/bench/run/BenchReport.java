package io.ecstream.bench.run;

import io.ecstream.bench.measure.Timeline;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The figures of a benchmark under their JSON names, in print order. */
public final class BenchReport {
  private final Map<String, Object> figures = new LinkedHashMap<>();
  private final Timeline timeline;
  private final List<String> violations;

  BenchReport(Timeline timeline, List<String> violations) {
    this.timeline = timeline;
    this.violations = violations;
  }

  public Map<String, Object> getFigures() {
    return figures;
  }

  public Timeline getTimeline() {
    return timeline;
  }

  /** Returns one line per violated invariant; none if the run was correct. */
  public List<String> getViolations() {
    return violations;
  }

  void putFigure(String name, Object value) {
    figures.put(name, value);
  }

  static double roundFigure(double value) {
    return Double.isFinite(value) ? Math.round(value * 1000) / 1000.0 : value;
  }
}

package io.ecstream.peer.flink.driver;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.core.model.Job;
import io.ecstream.peer.flink.common.RecordFormat;
import io.ecstream.peer.flink.common.Settings;
import io.ecstream.peer.flink.job.TrainingJob;
import io.ecstream.verify.workload.SyntheticData;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.DoubleFunction;

/**
 * Submits the job, runs the warm-up and STEPS, and prints a JSON line for each step and one for the
 * verification. Exits with 0 only if every event has exactly one correct result.
 */
public final class BenchmarkDriver {
  private static final int WARM_UP_STEP_COUNT = 3;
  private static final double WARM_UP_LABEL_SHARE = 0.5;
  private static final Duration DUPLICATE_WAIT = Duration.ofMillis(300);

  private BenchmarkDriver() {}

  public static void main(String[] arguments) throws Exception {
    // The Kafka and Flink clients have threads that would keep a failed JVM running.
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, exception) -> {
          exception.printStackTrace();
          Runtime.getRuntime().halt(2);
        });
    SyntheticData data = SyntheticData.valueOf(Settings.getString("DATA").toUpperCase(Locale.ROOT));
    Job job = data.createJob(RecordFormat.FEATURE_COUNT);
    System.exit(runBenchmark(job, createSteps(job, data)) ? 0 : 1);
  }

  private static List<Step> createSteps(Job job, SyntheticData data) {
    Map<Double, EventPool> poolByLabelShare = new HashMap<>();
    DoubleFunction<EventPool> pools =
        labelShare ->
            poolByLabelShare.computeIfAbsent(
                labelShare,
                _ -> new EventPool(new Workload(job, data, Settings.getInt("SEED"), labelShare)));
    List<Step> steps = new ArrayList<>();
    Duration warmUpDuration =
        Duration.ofSeconds(Settings.getInt("WARM_UP_SECONDS")).dividedBy(WARM_UP_STEP_COUNT);
    for (int index = 0; index < WARM_UP_STEP_COUNT; index++) {
      // The rate doubles from step to step, up to WARM_UP_RATE.
      long rate = Settings.getInt("WARM_UP_RATE") >> (WARM_UP_STEP_COUNT - 1 - index);
      steps.add(
          new Step(
              index,
              rate,
              WARM_UP_LABEL_SHARE,
              pools.apply(WARM_UP_LABEL_SHARE),
              Step.Fault.NONE,
              warmUpDuration));
    }
    Duration duration = StepRecorder.SETTLING_TIME.plusSeconds(Settings.getInt("MEASURE_SECONDS"));
    for (String text : Settings.getString("STEPS").split(",")) {
      steps.add(Step.parseStep(steps.size(), text, pools, duration));
    }
    return steps;
  }

  private static boolean runBenchmark(Job job, List<Step> steps) throws Exception {
    Topics.createTopics();
    FlinkClient flink = new FlinkClient(TrainingJob.submitJob(job));
    ResultVerifier verifier = new ResultVerifier(job, steps, Settings.getInt("PARTITION_COUNT"));
    ResultReader reader = new ResultReader(verifier);
    reader.startReading();
    StepRunner runner = new StepRunner(flink, reader);
    for (int index = 0; index < steps.size() && !runner.hasTimedOut(); index++) {
      ObjectNode report = runner.runStep(steps.get(index));
      (index < WARM_UP_STEP_COUNT ? System.err : System.out).println(report);
    }
    Thread.sleep(DUPLICATE_WAIT.toMillis());
    reader.stopReading();

    ObjectNode report = JsonNodeFactory.instance.objectNode();
    report.put("sent_count", runner.getSentCount());
    report.put("checked_count", verifier.getCheckedCount());
    report.put("wrong_count", verifier.getWrongCount());
    System.out.println(report);
    return verifier.getCheckedCount() == runner.getSentCount() && verifier.getWrongCount() == 0;
  }
}

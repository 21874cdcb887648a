package io.ecstream.peer.flink.driver;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.peer.flink.common.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/** Runs one step at a time: sends its load, injects its fault and waits for its results. */
final class StepRunner {
  private static final Duration FAULT_TIME = StepRecorder.SETTLING_TIME.plusSeconds(1);
  private static final Duration PAUSE_DURATION = Duration.ofSeconds(3);

  private final FlinkClient flink;
  private final ResultReader reader;
  private final List<EventProducer> producers;
  private final ExecutorService producerThreads = Executors.newCachedThreadPool();
  private long sentCount;
  private boolean hasTimedOut;

  StepRunner(FlinkClient flink, ResultReader reader) {
    this.flink = flink;
    this.reader = reader;
    producers =
        IntStream.range(0, Settings.getInt("PARTITION_COUNT"))
            .mapToObj(EventProducer::new)
            .toList();
  }

  /** Returns the figures of {@code step}. */
  ObjectNode runStep(Step step) throws Exception {
    Polling.waitUntil("a running job and registered TaskManagers", flink::isReady);
    ObjectNode report = JsonNodeFactory.instance.objectNode();
    report
        .put("offered_events_per_second", step.eventsPerSecond())
        .put("label_share", step.labelShare());
    long earlierRestoreCount = flink.getCheckpointCount("restored");
    ResourceSample earlierSample = ResourceSample.takeSample();

    StepRecorder recorder = new StepRecorder(step);
    reader.addRecorder(step, recorder);
    List<Future<?>> sends = new ArrayList<>();
    for (EventProducer producer : producers) {
      sends.add(producerThreads.submit(() -> producer.sendEvents(step, recorder)));
    }
    if (step.fault() != Step.Fault.NONE) {
      recorder.sleepUntil(FAULT_TIME.toNanos());
      report.put("fault", step.fault().name().toLowerCase(Locale.ROOT));
      report.put("fault_target", injectFault(step.fault()));
    }
    for (Future<?> send : sends) {
      send.get();
    }
    sentCount += recorder.getSentCount();
    try {
      Polling.waitUntil("the results of " + step, () -> recorder.getPendingCount() <= 0);
    } catch (TimeoutException exception) {
      System.err.println(exception.getMessage());
      hasTimedOut = true;
    }

    recorder.addFigures(report);
    report.put("restore_count", flink.getCheckpointCount("restored") - earlierRestoreCount);
    ResourceSample.takeSample().addFigures(report, earlierSample, recorder.getSentCount());
    return report;
  }

  long getSentCount() {
    return sentCount;
  }

  boolean hasTimedOut() {
    return hasTimedOut;
  }

  /** Returns the name of the TaskManager that it signalled. */
  private String injectFault(Step.Fault fault) throws IOException, InterruptedException {
    String taskManager = flink.findTrainerTaskManager();
    if (fault == Step.Fault.KILL) {
      Processes.sendSignal("KILL", taskManager);
    } else {
      Processes.sendSignal("STOP", taskManager);
      Thread.sleep(PAUSE_DURATION.toMillis());
      Processes.sendSignal("CONT", taskManager);
    }
    return taskManager;
  }
}

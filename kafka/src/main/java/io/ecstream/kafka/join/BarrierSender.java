package io.ecstream.kafka.join;

import io.ecstream.kafka.KafkaClients;
import io.ecstream.kafka.transaction.GroupInputs;
import io.ecstream.kafka.transaction.GroupProgress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Writes the barriers that the processors of this process request. The join commits an input's
 * offsets with the records that it forwards, so these are in the repartition topic once the
 * committed offsets have reached the end offsets. Likewise, once the join has then consumed the
 * repartition topic, that topic has the labels which the groups send to their members.
 */
final class BarrierSender implements AutoCloseable {
  /** Lets the requests of all partitions share one wait, and bounds an idle join's traffic. */
  private static final Duration COLLECTION_TIME = Duration.ofMillis(250);

  private final GroupProgress inputProgress;
  private final GroupProgress repartitionProgress;
  private final BarrierQueue inputQueue;
  private final BarrierQueue repartitionQueue;
  private final String repartitionTopic;
  private final Producer<byte[], byte[]> producer;
  private final BlockingQueue<InputBarrier> requests = new LinkedBlockingQueue<>();
  private final List<InputBarrier> unsentBarriers = new ArrayList<>();

  BarrierSender(KafkaClients kafka, Admin admin, String applicationId, GroupInputs inputs) {
    this.inputProgress = new GroupProgress(kafka, admin, applicationId, inputs);
    this.repartitionProgress = new GroupProgress(kafka, admin, applicationId, inputs);
    this.repartitionTopic = JoinTopology.getRepartitionTopic(applicationId);
    this.inputQueue =
        new BarrierQueue(inputProgress::fetchInputEndOffsets, inputProgress::hasUnconsumedRecord);
    this.repartitionQueue =
        new BarrierQueue(
            () -> repartitionProgress.fetchTopicEndOffsets(repartitionTopic),
            repartitionProgress::hasUnconsumedRecord);
    this.producer = kafka.createProducer();
  }

  /** Thread-safe. */
  void requestBarrier(InputBarrier barrier) {
    requests.add(barrier);
  }

  /** Sends the barriers whose waits have ended. After an exception, the next call sends them. */
  void sendBarriers() throws InterruptedException {
    Thread.sleep(COLLECTION_TIME);
    List<InputBarrier> newBarriers = new ArrayList<>();
    requests.drainTo(newBarriers);
    newBarriers.forEach(inputQueue::addBarrier);
    inputQueue.releaseBarriers(repartitionQueue::addBarrier);
    repartitionQueue.releaseBarriers(unsentBarriers::add);
    List<Future<?>> results = new ArrayList<>();
    for (InputBarrier barrier : unsentBarriers) {
      results.add(
          producer.send(
              new ProducerRecord<>(
                  repartitionTopic, barrier.partition(), null, barrier.toBytes())));
    }
    for (Future<?> result : results) {
      KafkaClients.awaitResult(result);
    }
    unsentBarriers.clear();
  }

  @Override
  public void close() {
    Thread.interrupted(); // Kafka's clients fail to close in an interrupted thread.
    producer.close(Duration.ZERO);
    inputProgress.close();
    repartitionProgress.close();
  }
}

package io.ecstream.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

@Tag("process")
class AlertRulesTest {
  private static final String STOPPED = "1x60 stale";
  private static final Map<String, String> HEALTHY_SERIES =
      Map.of(
          "up{job='ecstream'}", "1x70",
          "ecstream_sink_results_total{job='ecstream'}", "1x70",
          "ecstream_source_committed_events_total{job='ecstream'}", "0+100x70",
          "ecstream_controller_leader{job='ecstream'}", "1x70");

  @TempDir Path directory;

  /**
   * {@code series} alternates a metric without its prefix, with optional labels, and its values.
   */
  record Failure(String alert, List<String> series) {
    Failure(String alert, String... series) {
      this(alert, List.of(series));
    }
  }

  static Stream<Failure> listFailures() {
    return Stream.of(
        new Failure("SinksDown", "sink_results_total", STOPPED),
        new Failure("SinkPairDown", "sink_failed_pairs", "1x70"),
        new Failure("SourcesDown", "source_committed_events_total", STOPPED),
        new Failure("NoControllerLeader", "controller_leader", STOPPED),
        new Failure("NoControllerLeader", "controller_leader", "0+0x70"),
        new Failure("OutputStalled", "sink_pending_age_seconds", "0+60x70"),
        new Failure("ResultsLost", "sink_lost_results", "1x70"),
        new Failure("InputLost", "lost_input", "1x70"),
        new Failure("EventsRefused", "source_refused_events_total", "0+1x70"),
        new Failure(
            "ResultsLate",
            "sink_event_latency_seconds_bucket le='0.2'",
            "0+998x70",
            "sink_event_latency_seconds_count",
            "0+1000x70"),
        new Failure("NoInput", "source_committed_events_total", "0+100x60 6000x10"),
        new Failure("ConnectorDown", "kafka_healthy", STOPPED),
        new Failure("ConnectorDown", "kafka_healthy", "0+0x70"),
        new Failure(
            "ConnectorLagging",
            "kafka_lag_records",
            "4000x70",
            "kafka_position_records",
            "0+6000x70"),
        new Failure("ConnectorSkipsRecords", "kafka_invalid_records_total", "0+1x70"),
        new Failure(
            "JoinWritesNothing",
            "kafka_join_unmatched_labels",
            "0+1x70",
            "kafka_join_expired_labels",
            "0+0x70",
            "kafka_join_labelled_events",
            "5x70"),
        new Failure("NodeFailed", "sink_nodes role='source',state='down'", "1x70"),
        new Failure("ZoneDown", "sink_failed_zones", "1x70"),
        new Failure("NodeUnhealthy", "healthy instance='controller'", "0+0x70"),
        new Failure(
            "ParityExhausted",
            "sink_group_max_failed_processors",
            "1x70",
            "sink_parity_pieces",
            "1x70"),
        new Failure(
            "CertificateExpiring",
            "tls_certificate_start_timestamp_seconds",
            "-31536000+0x70",
            "tls_certificate_expiry_timestamp_seconds",
            "2500000x70"),
        new Failure("LogLinesDropped", "log_dropped_lines_total", "0+1x70"),
        new Failure("SingleCopy", "under_replicated_events", "1x70"),
        new Failure("DiskFailing", "storage_full", "1x70"),
        new Failure("ResultIndexNearLimit", "result_index_usage_ratio", "0.8x70"),
        new Failure("DiskFailing", "storage_failures_total", "0+1x70"),
        new Failure("BacklogNearLimit", "backlog_bytes", "8x70", "backlog_max_bytes", "10x70"),
        new Failure("SubscriptionLagging", "subscription_lag_events", "20000000x70"),
        new Failure("SubscriptionExpired", "expired_subscriptions", "1x70"),
        new Failure("ProducerIdsNearLimit", "producer_ids_usage_ratio", "0.9x70"),
        new Failure(
            "WorkRepeated",
            "sink_hedged_batches_total",
            "0+1x70",
            "sink_dispatched_batches_total",
            "0+10x70"),
        new Failure(
            "ModelNotBetterThanBaseline", "model_rmse", "2x70", "model_baseline_rmse", "1x70"),
        new Failure("ModelFrozen", "model_frozen", "1x70"),
        new Failure("PredictionsShifted", "model_prediction_shift", "-1x70"),
        new Failure("LabelsShifted", "model_label_shift", "1x70"),
        new Failure("FeatureDrifted", "feature_drift", "-3x70"),
        new Failure("FeatureClipped", "feature_clipped_ratio", "0.1x70"),
        new Failure("CategoriesUnknown", "feature_unknown_ratio", "0.9x70"),
        new Failure("FeatureMissing", "feature_missing_ratio", "1x70"));
  }

  @ParameterizedTest
  @MethodSource("listFailures")
  void aFailureFiresOnlyItsAlert(Failure failure) throws Exception {
    Map<String, String> series = new HashMap<>(HEALTHY_SERIES);
    for (int index = 0; index < failure.series().size(); index += 2) {
      series.put(
          failure
              .series()
              .get(index)
              .replaceFirst("(\\w+) ?(.*)", "ecstream_$1{job='ecstream',$2}")
              .replace(",}", "}"),
          failure.series().get(index + 1));
    }
    AlertRules.assertFiring(directory, series, List.of(failure.alert()));
  }

  @Test
  void aConnectorThatKeepsUpWithOneOfItsProcessesFiresNoAlert() throws Exception {
    Map<String, String> series = new HashMap<>(HEALTHY_SERIES);
    series.put("ecstream_kafka_healthy{job='ecstream',instance='a'}", STOPPED);
    series.put("ecstream_kafka_healthy{job='ecstream',instance='b'}", "1x70");
    series.put("ecstream_kafka_lag_records{job='ecstream',instance='b'}", "2000x70");
    series.put("ecstream_kafka_position_records{job='ecstream',instance='b'}", "0+6000x70");
    AlertRules.assertFiring(directory, series, List.of());
  }

  @Test
  void aNewCertificateOfOneDayFiresNoAlert() throws Exception {
    Map<String, String> series = new HashMap<>(HEALTHY_SERIES);
    series.put("ecstream_tls_certificate_start_timestamp_seconds{job='ecstream'}", "0+0x70");
    series.put("ecstream_tls_certificate_expiry_timestamp_seconds{job='ecstream'}", "86400x70");
    AlertRules.assertFiring(directory, series, List.of());
  }

  @Test
  void theOnlySinkAndSourceCountAsDownWithoutControllers() throws Exception {
    Map<String, String> series = new HashMap<>(HEALTHY_SERIES);
    series.put("ecstream_controllers_reachable{job='ecstream'}", "0+0x70");
    AlertRules.assertFiring(directory, series, List.of("SinksDown", "SourcesDown"));
  }

  @Test
  void sourcesCountAsDownOnlyIfNoneIsHealthy() throws Exception {
    Map<String, String> series = new HashMap<>(HEALTHY_SERIES);
    series.put("ecstream_healthy{job='ecstream'}", "0+0x70");
    AlertRules.assertFiring(directory, series, List.of("SourcesDown", "NodeUnhealthy"));

    series.put("ecstream_source_committed_events_total{job='ecstream',instance='b'}", "0+100x70");
    series.put("ecstream_healthy{job='ecstream',instance='b'}", "1x70");
    AlertRules.assertFiring(directory, series, List.of("NodeUnhealthy"));
  }

  @Test
  void aSinkWithoutControllersHidesNoAlertOfAnother() throws Exception {
    Map<String, String> series = new HashMap<>(HEALTHY_SERIES);
    series.put("ecstream_controllers_reachable{job='ecstream',instance='a'}", "0+0x70");
    series.put("ecstream_sink_pending_age_seconds{job='ecstream',instance='a'}", "0+0x70");
    series.put("ecstream_sink_failed_pairs{job='ecstream',instance='a'}", "0+0x70");
    series.put("ecstream_sink_failed_zones{job='ecstream',instance='a'}", "2x70");
    series.put("ecstream_sink_pending_age_seconds{job='ecstream',instance='b'}", "0+60x70");
    series.put("ecstream_sink_failed_pairs{job='ecstream',instance='b'}", "1x70");
    AlertRules.assertFiring(directory, series, List.of("SinkPairDown", "OutputStalled"));
  }

  @Test
  void everyAlertHasAFailure() throws IOException {
    assertThat(listFailures().map(Failure::alert))
        .hasSameElementsAs(AlertRules.findMatches("(?<=alert: Ecstream)\\w+"));
  }

  @Test
  void aStoppedClusterFiresAloneAndBesideAHealthyOne() throws Exception {
    List<String> expectedAlerts = List.of("SinksDown", "SourcesDown", "NoControllerLeader");
    AlertRules.assertFiring(directory, Map.of("up{job='other'}", "0+0x70"), expectedAlerts);

    Map<String, String> series = new HashMap<>(HEALTHY_SERIES);
    series.put("up{job='ecstream-staging'}", "0+0x70");
    AlertRules.assertFiring(directory, series, expectedAlerts);
  }
}

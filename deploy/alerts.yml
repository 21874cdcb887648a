# Prometheus alert rules; see docs/reference/monitoring.md. Scrape each cluster as one job whose name starts
# with "ecstream". A source or sink without controllers sees no commits, so it counts as down.
groups:
  - name: ecstream-availability
    rules:
      - alert: EcstreamSinksDown
        expr: >-
          (group by (job) (up{job=~"ecstream.*"}) unless on (job)
          (ecstream_sink_results_total unless on (job, instance) ecstream_controllers_reachable == 0))
          or on () absent(ecstream_sink_results_total)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            No sink answers and reaches the controllers, so no results flow. Start a sink, or check its network.
      - alert: EcstreamSinkPairDown
        expr: >-
          min by (job) (ecstream_sink_failed_pairs
          unless on (job, instance) ecstream_controllers_reachable == 0) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            Both sinks of a pair have failed, so subscribers wait for its results. The dashboard names them; start one.
      - alert: EcstreamSourcesDown
        expr: >-
          (group by (job) (up{job=~"ecstream.*"}) unless on (job)
          (ecstream_source_committed_events_total unless on (job, instance)
          (ecstream_controllers_reachable == 0 or ecstream_healthy == 0)))
          or on () absent(ecstream_source_committed_events_total)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            No source is healthy, so no events are accepted. Start the sources and sinks that are down, and check the
            sources' disks and network.
      - alert: EcstreamNoControllerLeader
        expr: >-
          (group by (job) (up{job=~"ecstream.*"}) unless on (job) ecstream_controller_leader == 1)
          or on () absent(ecstream_controller_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            No controller leads, so no events are accepted. Start all controllers, sources and sinks, and read the controllers' /health.
      - alert: EcstreamOutputStalled
        expr: >-
          min by (job) (ecstream_sink_pending_age_seconds
          unless on (job, instance) ecstream_controllers_reachable == 0) > 10
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            An event has waited {{ $value | humanizeDuration }} for its result. The dashboard names the cause.
      - alert: EcstreamResultsLost
        expr: max by (job) (ecstream_sink_lost_results) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            No running node has some retained results. The sinks' logs name the offsets.
      - alert: EcstreamInputLost
        expr: max by (job) (ecstream_lost_input) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            Output has stopped at events whose input no node has, and new events are refused. /health names the offsets and the holders.
      - alert: EcstreamEventsRefused
        expr: sum by (job) (rate(ecstream_source_refused_events_total[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: >-
            Events are refused. The dashboard names the cause.
      - alert: EcstreamResultsLate
        expr: >-
          min by (job) (1 - rate(ecstream_sink_event_latency_seconds_bucket{le="0.2"}[5m])
          / ignoring (le) rate(ecstream_sink_event_latency_seconds_count[5m])) > 0.001
        for: 6m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the records take over 200 ms from admission to result. The dashboard names the slow stage.

  - name: ecstream-input-and-kafka
    rules:
      - alert: EcstreamNoInput
        expr: >-
          sum by (job) (increase(ecstream_source_committed_events_total[2m])) == 0
          and sum by (job) (increase(ecstream_source_committed_events_total[7d])) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            No event has been accepted for 3 minutes. Check the producers and `ecstream kafka import`.
      - alert: EcstreamConnectorDown
        expr: >-
          group by (job, command, topic) (last_over_time(ecstream_kafka_healthy[1d]))
          unless on (job, command, topic) ecstream_kafka_healthy == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            No healthy process runs `kafka {{ $labels.command }}` for topic {{ $labels.topic }}. Check its log, Kafka and the cluster.
      - alert: EcstreamConnectorLagging
        expr: >-
          max by (job, command, topic) (ecstream_kafka_lag_records) > 1000
          unless max by (job, command, topic) (ecstream_kafka_lag_records)
          < 30 * max by (job, command, topic) (deriv(ecstream_kafka_position_records[2m]))
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: >-
            `kafka {{ $labels.command }}` for topic {{ $labels.topic }} is {{ $value | humanize }} records behind, which is over 30 s of its work.
      - alert: EcstreamConnectorSkipsRecords
        expr: sum by (job, command, topic) (increase(ecstream_kafka_invalid_records_total[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: >-
            `kafka {{ $labels.command }}` for topic {{ $labels.topic }} skips invalid records. Its log names them.
      - alert: EcstreamJoinWritesNothing
        expr: >-
          delta((sum by (job, topic) (ecstream_kafka_join_unmatched_labels + ecstream_kafka_join_expired_labels))[30m:1m]) > 0
          and delta((sum by (job, topic) (ecstream_kafka_join_labelled_events))[30m:1m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            The join for topic {{ $labels.topic }} drops every label. Check the labels' ids and streams, and --window.

  - name: ecstream-redundancy
    rules:
      - alert: EcstreamNodeFailed
        expr: max by (job, role) (ecstream_sink_nodes{role!="processor",state!="up"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            A {{ $labels.role }} has failed. Start or replace it.
      - alert: EcstreamZoneDown
        expr: >-
          max by (job) (ecstream_sink_failed_zones
          unless on (job, instance) ecstream_controllers_reachable == 0) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: >-
            No node of a zone answers, so one more failure can stop the cluster. The dashboard names the zone; restart no node of the others.
      - alert: EcstreamNodeUnhealthy
        expr: ecstream_healthy == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} runs but fails /health. Read that page and the node's log.
      - alert: EcstreamParityExhausted
        expr: >-
          ecstream_sink_group_max_failed_processors >= ecstream_sink_parity_pieces
          and ecstream_sink_group_max_failed_processors > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value }} processors of one group have failed. Start or replace them.
      - alert: EcstreamSingleCopy
        expr: max by (job) (ecstream_under_replicated_events) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            Retained events lack a second copy in another zone, or a node cannot tell. Start the nodes that are down, and touch no other disk.
      - alert: EcstreamDiskFailing
        expr: increase(ecstream_storage_failures_total[5m]) > 0 or max_over_time(ecstream_storage_full[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            The disk of {{ $labels.instance }} is full or failing.
      - alert: EcstreamCertificateExpiring
        expr: >-
          min by (job, certificate) (ecstream_tls_certificate_expiry_timestamp_seconds - time() < clamp_max(
          (ecstream_tls_certificate_expiry_timestamp_seconds - ecstream_tls_certificate_start_timestamp_seconds) / 4, 30 * 86400))
        labels: {severity: critical}
        annotations:
          summary: >-
            A loaded {{ $labels.certificate }} certificate expires in {{ $value | humanizeDuration }}. Renew it and the clients' (docs/reference/security.md); a node logs files that it cannot load.
      - alert: EcstreamLogLinesDropped
        expr: increase(ecstream_log_dropped_lines_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.instance }} drops log lines, because its standard error is not read. Check the log collector.

  - name: ecstream-capacity
    rules:
      - alert: EcstreamBacklogNearLimit
        expr: max by (job) (ecstream_backlog_bytes / ecstream_backlog_max_bytes) > 0.7
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            The backlog is at {{ $value | humanizePercentage }} of backlog.max_bytes.
      - alert: EcstreamResultIndexNearLimit
        expr: max by (job) (ecstream_result_index_usage_ratio) > 0.7
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            The unconsumed micro-batches are at {{ $value | humanizePercentage }} of what the smallest heap can index. Consume them, or delete unused subscriptions.
      - alert: EcstreamSubscriptionLagging
        expr: max by (job, subscription) (ecstream_subscription_lag_events) > 1e7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: >-
            Subscription {{ $labels.subscription }} is {{ $value | humanize }} events behind. Consume or delete it.
      - alert: EcstreamSubscriptionExpired
        expr: max by (job) (ecstream_expired_subscriptions) > 0
        labels: {severity: critical}
        annotations:
          summary: >-
            A subscription has exceeded its max_lag and gets no results. Find it with `ecstream subscription list`, delete it and create it again.
      - alert: EcstreamProducerIdsNearLimit
        expr: max by (job) (ecstream_producer_ids_usage_ratio) > 0.8
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: >-
            Producer ids are near their limit. Delete unused ones.
      - alert: EcstreamWorkRepeated
        expr: >-
          sum by (job) (rate(ecstream_sink_hedged_batches_total[5m]))
          / sum by (job) (rate(ecstream_sink_dispatched_batches_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the micro-batches are dispatched again. Check for overloaded nodes.

  - name: ecstream-model
    rules:
      - alert: EcstreamModelNotBetterThanBaseline
        expr: >-
          max by (job) (ecstream_model_log_loss >= ecstream_model_baseline_log_loss
          or ecstream_model_rmse >= ecstream_model_baseline_rmse)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: >-
            The model is no better than always predicting the mean label.
      - alert: EcstreamModelFrozen
        expr: max by (job) (ecstream_model_frozen) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: >-
            Training has been frozen for over an hour, so labels are not learned. Run `ecstream model unfreeze`.
      - alert: EcstreamPredictionsShifted
        expr: max by (job) (abs(ecstream_model_prediction_shift)) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            The mean prediction has moved by {{ $value | printf "%.2f" }} standard deviations. Check the input; see `ecstream model rollback`.
      - alert: EcstreamLabelsShifted
        expr: max by (job) (abs(ecstream_model_label_shift)) > 0.5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            The mean label has moved by {{ $value | printf "%.2f" }} standard deviations. Check the labels; see `ecstream model freeze`.
      - alert: EcstreamFeatureDrifted
        expr: max by (job, feature) (abs(ecstream_feature_drift)) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            The mean of {{ $labels.feature }} is {{ $value | printf "%.1f" }} scales from its offset. Check the input, or update the scaling.
      - alert: EcstreamFeatureClipped
        expr: max by (job, feature) (ecstream_feature_clipped_ratio) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $labels.feature }} exceeds gradient_clip in {{ $value | humanizePercentage }} of the events. Check its unit.
      - alert: EcstreamFeatureMissing
        expr: max by (job, feature) (ecstream_feature_missing_ratio) > 0.99
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            Almost no event has a value of {{ $labels.feature }}. Check the producers.
      - alert: EcstreamCategoriesUnknown
        expr: max by (job, feature) (ecstream_feature_unknown_ratio) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the values of {{ $labels.feature }} are none of its categories. Add them with `ecstream job update`.

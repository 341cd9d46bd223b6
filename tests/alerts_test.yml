# For `promtool test rules`. In each case instance "a" must alert and instance "b" must not.
rule_files: [../packaging/prometheus/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="zenith-proxy",instance="a"}', values: 0x30}
      - {series: 'up{job="zenith-proxy",instance="b"}', values: 1x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithNodeDown
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, job: zenith-proxy}
            exp_annotations: {summary: "a does not answer"}
  - interval: 1m
    input_series:
      - {series: 'zenith_repository_serving{instance="a"}', values: 0x30}
      - {series: 'zenith_repository_serving{instance="b"}', values: 0x3 1x26}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithManifestNotServed
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a has not caught up and serves no manifest"}
  - interval: 1m
    input_series:
      - {series: 'zenith_replica_lag_seconds{instance="a"}', values: 0+60x30}
      - {series: 'zenith_replica_lag_seconds{instance="b"}', values: 5x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithReplicaLagging
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Replica a is behind, or cannot reach an upstream"}
  - interval: 1m
    input_series:
      - {series: 'zenith_repository_revision{instance="replica"}', values: 1+1x30}
      - {series: 'zenith_client_adopted_revision{instance="a"}', values: 3x30}
      - {series: 'zenith_client_adopted_revision{instance="b"}', values: 0+1x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithClientStale
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Worker a does not receive new revisions"}
  - interval: 1m
    input_series:
      - {series: 'zenith_repository_revision{instance="origin1",repository="high"}', values: 50x30}
      - {series: 'zenith_repository_revision{instance="origin2",repository="low"}', values: 2x30}
      - {series: 'zenith_client_adopted_revision{instance="a",repository="high"}', values: 49x30}
      - {series: 'zenith_client_adopted_revision{instance="b",repository="high"}', values: 50x30}
      - {series: 'zenith_client_adopted_revision{instance="c",repository="low"}', values: 2x30}
      - {series: 'zenith_client_adopted_revision{instance="released"}', values: 2x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithClientStale
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, repository: high}
            exp_annotations: {summary: "Worker a does not receive new revisions"}
  - interval: 1m
    input_series:
      - {series: 'zenith_fetch_verification_failures_total{instance="a"}', values: 0x15 1x14}
      - {series: 'zenith_fetch_verification_failures_total{instance="b"}', values: 1x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithVerificationFailures
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a refused data that failed verification"}
  - interval: 1m
    input_series:
      - {series: 'zenith_damaged_objects{instance="a"}', values: 1x30}
      - {series: 'zenith_damaged_objects{instance="b"}', values: 0x18 1x11}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithObjectsDamaged
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a cannot repair stored objects"}
  - interval: 1m
    input_series:
      - {series: 'zenith_client_io_errors_total{instance="a"}', values: 0+1x30}
      - {series: 'zenith_client_io_errors_total{instance="b"}', values: 0x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithReadErrors
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "Jobs on a received I/O errors"}
  - interval: 1m
    input_series:
      - {series: 'zenith_proxy_cache_evicted_bytes_total{instance="a"}', values: 0+100x30}
      - {series: 'zenith_proxy_cache_evicted_bytes_total{instance="b"}', values: 0+1x30}
      - {series: 'zenith_proxy_cache_capacity_bytes{instance="a"}', values: 1000x30}
      - {series: 'zenith_proxy_cache_capacity_bytes{instance="b"}', values: 1000x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithProxyCachePressure
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The cache of proxy a is too small or cannot be written"}
  - interval: 1m
    input_series:
      - {series: 'zenith_client_vouched_timestamp_seconds{instance="a"}', values: 0x30}
      - {series: 'zenith_client_vouched_timestamp_seconds{instance="b"}', values: 0+60x30}
      - {series: 'zenith_repository_vouched_timestamp_seconds{instance="standby"}', values: 0x30}
      - {series: 'zenith_origin_standby{instance="standby"}', values: 1x30}
      - {series: 'zenith_repository_vouched_timestamp_seconds{instance="origin"}', values: 0x30}
      - {series: 'zenith_origin_standby{instance="origin"}', values: 0x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithTimestampStale
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "The origin has not vouched for the revision of a lately"}
          - exp_labels: {severity: warning, instance: origin}
            exp_annotations: {summary: "The origin has not vouched for the revision of origin lately"}
  - interval: 1m
    input_series:
      - {series: 'zenith_mount_healthy{instance="a"}', values: 0x30}
      - {series: 'zenith_mount_healthy{instance="b"}', values: 1x23 0x5}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithMountUnhealthy
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "The mount on a fails reads or cannot switch"}
  # Each instance is named for the minute at which docs/monitoring.md has it alert.
  - interval: 1m
    input_series:
      - {series: 'zenith_replica_lag_seconds{instance="lag5"}', values: 1+60x30}
      - {series: 'zenith_replica_last_sync_timestamp_seconds{instance="sync10"}', values: -1x30}
      - {series: 'zenith_repository_revision{instance="replica"}', values: 2x30}
      - {series: 'zenith_client_adopted_revision{instance="revision10"}', values: 1x30}
      - {series: 'zenith_client_last_contact_timestamp_seconds{instance="contact15"}', values: -1x30}
      - {series: 'zenith_client_vouched_timestamp_seconds{instance="worker15"}', values: -1x30}
      - {series: 'zenith_repository_vouched_timestamp_seconds{instance="server15"}', values: -1x30}
    promql_expr_test:
      - {expr: &count 'count(ALERTS{alertstate="firing"}) or vector(0)', eval_time: 4m, exp_samples: [{value: 0}]}
      - {expr: *count, eval_time: 5m, exp_samples: [{value: 1}]}
      - {expr: *count, eval_time: 9m, exp_samples: [{value: 1}]}
      - {expr: *count, eval_time: 10m, exp_samples: [{value: 3}]}
      - {expr: *count, eval_time: 14m, exp_samples: [{value: 3}]}
      - {expr: *count, eval_time: 15m, exp_samples: [{value: 6}]}
  - interval: 1m
    input_series:
      - {series: 'zenith_mount_responding{instance="a",mount_point="/x",repository="x"}', values: 0x30}
      - {series: 'zenith_mount_responding{instance="a",mount_point="/y",repository="y"}', values: 1x30}
      - {series: 'zenith_repository_revision{instance="b",repository="y"}', values: 9x30}
      - {series: 'zenith_repository_revision{instance="b",repository="z"}', values: 2x30}
      - {series: 'zenith_client_adopted_revision{instance="a",mount_point="/y",repository="y"}', values: 8x30}
      - {series: 'zenith_client_adopted_revision{instance="a",mount_point="/z",repository="z"}', values: 2x30}
    alert_rule_test:
      - eval_time: 25m
        alertname: ZenithMountDown
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, mount_point: /x, repository: x}
            exp_annotations: {summary: "The mount a:/x does not answer"}
      - eval_time: 25m
        alertname: ZenithClientStale
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, mount_point: /y, repository: y}
            exp_annotations: {summary: "Worker a:/y does not receive new revisions"}

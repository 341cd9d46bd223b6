# Alert rules for any number of repositories, whose nodes are scraped by jobs with names that start
# with "zenith". docs/monitoring.md says what to do about each. Its times are the sum of a rule's
# threshold and its `for`.
groups:
  - name: zenith
    rules:
      - alert: ZenithNodeDown
        expr: up{job=~"zenith.*"} == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer"}

      - alert: ZenithManifestNotServed
        expr: zenith_repository_serving == 0 unless zenith_origin_standby == 1
        for: 10m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has not caught up and serves no manifest"}

      - alert: ZenithReplicaLagging
        expr: zenith_replica_lag_seconds > 240 or time() - zenith_replica_last_sync_timestamp_seconds > 540
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Replica {{ $labels.instance }} is behind, or cannot reach an upstream"}

      - alert: ZenithClientStale
        # Compares with the past, so that frequent publishes do not keep the alert pending.
        # Up to 0.4.0, nodes have no label `repository`. The second comparison covers them, and uses
        # the lowest revision of any repository and scrape job.
        expr: >
          zenith_client_adopted_revision{repository!=""}
          < on (repository) group_left max by (repository) (zenith_repository_revision offset 9m)
          or zenith_client_adopted_revision
          < scalar(min(max by (repository, job) (zenith_repository_revision offset 9m)))
          or time() - zenith_client_last_contact_timestamp_seconds > 840
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Worker {{ $labels.instance }}{{ with $labels.mount_point }}:{{ . }}{{ end }} does not receive new revisions"}

      - alert: ZenithTimestampStale
        expr: >
          abs(time() - zenith_client_vouched_timestamp_seconds) > 840
          or abs(time() - zenith_repository_vouched_timestamp_seconds) > 840
          unless on (instance, job) zenith_origin_standby == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The origin has not vouched for the revision of {{ $labels.instance }}{{ with $labels.mount_point }}:{{ . }}{{ end }} lately"}

      - alert: ZenithMountUnhealthy
        expr: zenith_mount_healthy == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "The mount on {{ $labels.instance }}{{ with $labels.mount_point }}:{{ . }}{{ end }} fails reads or cannot switch"}

      - alert: ZenithMountDown
        expr: zenith_mount_responding == 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "The mount {{ $labels.instance }}:{{ $labels.mount_point }} does not answer"}

      - alert: ZenithVerificationFailures
        expr: >
          increase(zenith_fetch_verification_failures_total[15m]) > 0
          or increase(zenith_proxy_verification_failures_total[15m]) > 0
          or increase(zenith_proxy_cache_damaged_entries_total[15m]) > 0
          or increase(zenith_client_rejected_manifests_total[15m]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }}{{ with $labels.mount_point }}:{{ . }}{{ end }} refused data that failed verification"}

      - alert: ZenithObjectsDamaged
        expr: zenith_damaged_objects > 0
        for: 15m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot repair stored objects"}

      - alert: ZenithReadErrors
        expr: increase(zenith_client_io_errors_total[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: "Jobs on {{ $labels.instance }}{{ with $labels.mount_point }}:{{ . }}{{ end }} received I/O errors"}

      - alert: ZenithProxyCachePressure
        expr: >
          increase(zenith_proxy_cache_evicted_bytes_total[1h]) > zenith_proxy_cache_capacity_bytes / 2
          or increase(zenith_proxy_cache_write_failures_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "The cache of proxy {{ $labels.instance }} is too small or cannot be written"}

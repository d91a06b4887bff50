# Example Prometheus alert rules for one cluster, whose nodes are scraped as the job "shardwalk".
groups:
  - name: shardwalk
    rules:
      # A node that is down exports no disk series, so its disks drop out of these sums. The second and third
      # conditions cover a set, and a cluster, whose storage nodes are all down.
      - alert: ShardwalkSetUnavailable
        expr: >-
          sum by (set) (shardwalk_node_disk_voting) < scalar(max(shardwalk_node_set_quorum))
          or max by (set) (shardwalk_node_disk_reaches_quorum) == 0
          or count(count by (set) (shardwalk_node_disk_voting)) < max(shardwalk_node_set_count)
          or absent(shardwalk_node_disk_voting)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ if $labels.set }}Set {{ $labels.set }} has no quorum{{ else }}All nodes of a set are down{{ end }}: its objects and all listings fail."
      - alert: ShardwalkSetWithoutFaultTolerance
        expr: sum by (set) (shardwalk_node_disk_healthy) <= scalar(max(shardwalk_node_set_quorum))
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Set {{ $labels.set }} cannot lose another disk."
      - alert: ShardwalkObjectsUnrecoverable
        expr: shardwalk_node_disk_unrecoverable_objects > 0
        for: 15m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} objects of set {{ $labels.set }} cannot be rebuilt; shardwalk status --json names them."
      # Only a cluster with racks has this metric. Nodes whose cluster files differ may disagree, so the lowest value counts.
      - alert: ShardwalkNoRackMayFail
        expr: min(shardwalk_node_rack_tolerance) < 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one rack would stop the cluster; shardwalk cluster balance repairs the layout."
      - alert: ShardwalkNodeDown
        expr: up{job="shardwalk"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: ShardwalkDiskNotVoting
        expr: shardwalk_node_disk_voting == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.instance }} is offline or has not caught up."
      - alert: ShardwalkDiskHealingStalled
        expr: >-
          shardwalk_node_disk_healthy == 0 and shardwalk_node_disk_voting == 1
          unless delta(shardwalk_node_disk_missing_objects[15m]) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.instance }} is healing without progress; shardwalk status has the cause."
      - alert: ShardwalkPurgeOverdue
        expr: max by (set) (shardwalk_node_disk_purge_overdue_seconds) > 15 * 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Set {{ $labels.set }} does not purge its tombstones, so its disks fill and listings slow down; a purge needs every disk that is not retired."
      # The time that a scrub runs counts too. That is over a day for a full 16 TB drive.
      - alert: ShardwalkScrubOverdue
        expr: shardwalk_node_disk_scrub_overdue_seconds > 7 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "The scrub of {{ $labels.path }} on {{ $labels.instance }} is over a week late, so damage may go unnoticed."
      - alert: ShardwalkDiskSlow
        expr: >-
          shardwalk_node_disk_sync_latency_seconds > 0.01
          and shardwalk_node_disk_sync_latency_seconds
            > on (set) group_left 3 * quantile by (set) (0.5, shardwalk_node_disk_sync_latency_seconds)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.instance }} syncs over 3 times slower than its set's median."
      - alert: ShardwalkDiskNearlyFull
        expr: shardwalk_node_disk_free_bytes / shardwalk_node_disk_total_bytes < 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.path }} on {{ $labels.instance }} has less than 10% free."
      - alert: ShardwalkStateNotWritable
        expr: shardwalk_node_state_writable == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The state directory of {{ $labels.instance }} is full or not writable, so a rolled-back drive may go unnoticed."
      - alert: ShardwalkListingFallbacks
        expr: sum(rate(shardwalk_list_fallback_pages_total[10m])) / sum(rate(shardwalk_list_pages_total[10m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 5% of listing pages fall back to a fresh walk; shardwalk status shows the reasons."
      - alert: ShardwalkListingLatency
        expr: histogram_quantile(0.99, sum by (le) (rate(shardwalk_list_page_seconds_bucket[10m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 latency of listing pages is above 1 s."
      - alert: ShardwalkServerErrors
        expr: sum(rate(shardwalk_s3_requests_total{status=~"500|503"}[5m])) / sum(rate(shardwalk_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of S3 requests fail with status 500 or 503."

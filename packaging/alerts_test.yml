# Run with: promtool test rules packaging/alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a 3+1 set loses one node, then a second disk
    interval: 1m
    input_series:
      - {series: 'shardwalk_node_set_quorum{instance="a"}', values: 3x30}
      - {series: 'shardwalk_node_disk_voting{set="0",instance="a"}', values: 1x30}
      - {series: 'shardwalk_node_disk_voting{set="0",instance="b"}', values: 1x30}
      - {series: 'shardwalk_node_disk_voting{set="0",instance="c"}', values: 1x20 0x9}
      - {series: 'shardwalk_node_disk_voting{set="0",instance="d"}', values: 1x9 stale}
      - {series: 'shardwalk_node_disk_healthy{set="0",instance="a"}', values: 1x30}
      - {series: 'shardwalk_node_disk_healthy{set="0",instance="b"}', values: 1x30}
      - {series: 'shardwalk_node_disk_healthy{set="0",instance="c"}', values: 1x20 0x9}
      - {series: 'shardwalk_node_disk_healthy{set="0",instance="d"}', values: 1x9 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardwalkSetWithoutFaultTolerance, exp_alerts: []}
      - {eval_time: 18m, alertname: ShardwalkSetUnavailable, exp_alerts: []}
      - eval_time: 18m
        alertname: ShardwalkSetWithoutFaultTolerance
        exp_alerts:
          - exp_labels: {set: "0", severity: critical}
            exp_annotations: {summary: "Set 0 cannot lose another disk."}
      - eval_time: 25m
        alertname: ShardwalkSetUnavailable
        exp_alerts:
          - exp_labels: {set: "0", severity: critical}
            exp_annotations: {summary: "Set 0 has no quorum: its objects and all listings fail."}
  - name: one disk syncs 10 times slower
    interval: 1m
    input_series:
      - {series: 'shardwalk_node_disk_sync_latency_seconds{set="0",instance="a",path="/d"}', values: 0.02x20}
      - {series: 'shardwalk_node_disk_sync_latency_seconds{set="0",instance="b",path="/d"}', values: 0.02x20}
      - {series: 'shardwalk_node_disk_sync_latency_seconds{set="0",instance="c",path="/d"}', values: 0.2x20}
    alert_rule_test:
      - eval_time: 20m
        alertname: ShardwalkDiskSlow
        exp_alerts:
          - exp_labels: {set: "0", instance: c, path: /d, severity: warning}
            exp_annotations: {summary: "/d on c syncs over 3 times slower than its set's median."}

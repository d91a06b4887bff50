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
  - name: one node of a set is cut off, and then all are
    interval: 1m
    input_series:
      - {series: 'shardwalk_node_set_quorum{instance="a"}', values: 2x20}
      - {series: 'shardwalk_node_disk_voting{set="0",instance="a"}', values: 1x20}
      - {series: 'shardwalk_node_disk_voting{set="0",instance="b"}', values: 1x20}
      - {series: 'shardwalk_node_disk_reaches_quorum{set="0",instance="a"}', values: 0x20}
      - {series: 'shardwalk_node_disk_reaches_quorum{set="0",instance="b"}', values: 1x10 0x9}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardwalkSetUnavailable, exp_alerts: []}
      - eval_time: 15m
        alertname: ShardwalkSetUnavailable
        exp_alerts:
          - exp_labels: {set: "0", severity: critical}
            exp_annotations: {summary: "Set 0 has no quorum: its objects and all listings fail."}
  - name: one set stops purging, and one disk stops scrubbing
    interval: 1m
    input_series:
      - {series: 'shardwalk_node_disk_purge_overdue_seconds{set="0",instance="a",path="/d"}', values: 0+60x70}
      - {series: 'shardwalk_node_disk_purge_overdue_seconds{set="1",instance="a",path="/e"}', values: 30x70}
      - {series: 'shardwalk_node_disk_scrub_overdue_seconds{set="0",instance="a",path="/d"}', values: 604800+60x70}
      - {series: 'shardwalk_node_disk_scrub_overdue_seconds{set="1",instance="a",path="/e"}', values: 86400+60x70}
    alert_rule_test:
      - {eval_time: 15m, alertname: ShardwalkPurgeOverdue, exp_alerts: []}
      - eval_time: 25m
        alertname: ShardwalkPurgeOverdue
        exp_alerts:
          - exp_labels: {set: "0", severity: warning}
            exp_annotations: {summary: "Set 0 does not purge its tombstones, so its disks fill and listings slow down; a purge needs every disk that is not retired."}
      - eval_time: 65m
        alertname: ShardwalkScrubOverdue
        exp_alerts:
          - exp_labels: {set: "0", instance: a, path: /d, severity: warning}
            exp_annotations: {summary: "The scrub of /d on a is over a week late, so damage may go unnoticed."}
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
  - name: all nodes of one set stop, they return, and then the whole cluster stops
    interval: 1m
    input_series:
      - {series: 'shardwalk_node_set_quorum{instance="a"}', values: 1x29 stale}
      - {series: 'shardwalk_node_set_count{instance="a"}', values: 2x29 stale}
      - {series: 'shardwalk_node_disk_voting{set="0",instance="a"}', values: 1x29 stale}
      - {series: 'shardwalk_node_disk_voting{set="1",instance="b"}', values: 1x9 stale _x9 1x9 stale}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardwalkSetUnavailable, exp_alerts: []}
      - eval_time: 15m
        alertname: ShardwalkSetUnavailable
        exp_alerts: &all_nodes_down
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "All nodes of a set are down: its objects and all listings fail."}
      - {eval_time: 25m, alertname: ShardwalkSetUnavailable, exp_alerts: []}
      - {eval_time: 35m, alertname: ShardwalkSetUnavailable, exp_alerts: *all_nodes_down}
  - name: one disk heals, and another makes no progress
    interval: 1m
    input_series:
      - {series: 'shardwalk_node_disk_voting{instance="a",path="/d"}', values: 1x60}
      - {series: 'shardwalk_node_disk_healthy{instance="a",path="/d"}', values: 0x60}
      - {series: 'shardwalk_node_disk_missing_objects{instance="a",path="/d"}', values: 9000-100x60}
      - {series: 'shardwalk_node_disk_voting{instance="b",path="/d"}', values: 1x60}
      - {series: 'shardwalk_node_disk_healthy{instance="b",path="/d"}', values: 0x60}
      - {series: 'shardwalk_node_disk_missing_objects{instance="b",path="/d"}', values: 7x60}
    alert_rule_test:
      - eval_time: 45m
        alertname: ShardwalkDiskHealingStalled
        exp_alerts:
          - exp_labels: {instance: b, path: /d, severity: warning}
            exp_annotations: {summary: "/d on b is healing without progress; shardwalk status has the cause."}
  - name: a state volume fills up
    interval: 1m
    input_series:
      - {series: 'shardwalk_node_state_writable{instance="a"}', values: 1x9 0x20}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardwalkStateNotWritable, exp_alerts: []}
      - eval_time: 20m
        alertname: ShardwalkStateNotWritable
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "The state directory of a is full or not writable, so a rolled-back drive may go unnoticed."}
  - name: one node learns that the layout is unsafe, and a repair ends that
    interval: 1m
    input_series:
      - {series: 'shardwalk_node_rack_tolerance{instance="a"}', values: 1x30}
      - {series: 'shardwalk_node_rack_tolerance{instance="b"}', values: 1x9 0x9 1x10}
    alert_rule_test:
      - {eval_time: 9m, alertname: ShardwalkNoRackMayFail, exp_alerts: []}
      - eval_time: 16m
        alertname: ShardwalkNoRackMayFail
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The loss of one rack would stop the cluster; shardwalk cluster balance repairs the layout."}
      - {eval_time: 22m, alertname: ShardwalkNoRackMayFail, exp_alerts: []}

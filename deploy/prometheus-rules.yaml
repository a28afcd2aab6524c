# Alerts for the nodes that Prometheus scrapes as the job `baton`. docs/monitoring.md has the set-up.
groups:
  - name: baton-nodes
    rules:
      - alert: BatonCannotCommit
        expr: sum by (job) (baton_can_commit or 0 * up{job="baton"}) == 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "No node can commit"
          manual: docs/monitoring.md#health-and-metrics
      - alert: BatonNodeDown
        expr: up{job="baton"} == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          manual: docs/monitoring.md#health-and-metrics
      - alert: BatonNodeNotServing
        expr: baton_can_commit == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} runs, but cannot commit"
          manual: docs/monitoring.md#health-and-metrics
      - alert: BatonNodeSick
        expr: baton_sick == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is sick, and its /health says why"
          manual: docs/monitoring.md#degraded-nodes
      - alert: BatonNodeUnsteady
        expr: changes((baton_life > 0)[15m:5s]) > 2
        for: 0s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps leaving and joining"
          manual: docs/monitoring.md#degraded-nodes
      - alert: BatonWorkersBusy
        expr: avg by (job, instance) (rate(baton_worker_seconds_total{state="working"}[5m])) > 0.9
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The workers of {{ $labels.instance }} are {{ $value | humanizePercentage }} busy"
          manual: docs/monitoring.md#what-the-slowest-transactions-waited-for
      - alert: BatonLongLockWaits
        expr: sum by (job) (baton_long_lock_waits) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "Clients are waiting over 3 s for locks"
          manual: docs/monitoring.md#who-is-in-the-way
  - name: baton-storage
    rules:
      - alert: BatonReplicaOut
        expr: max by (job, address) (baton_storage_in_sync) == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The replica at {{ $labels.address }} is out or behind"
          manual: docs/storage.md
      - alert: BatonStorageFilling
        expr: max by (job, address) (baton_storage_bytes / (baton_storage_bytes + baton_storage_free_bytes)) >= 0.8
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The replica at {{ $labels.address }} has used {{ $value | humanizePercentage }} of its room"
          manual: docs/monitoring.md#room-on-the-disks
      - alert: BatonStorageFullSoon
        expr: min by (job, address) (predict_linear(baton_storage_free_bytes[1h], 4 * 3600)) < 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "At its present rate, the disk of {{ $labels.address }} is full within four hours"
          manual: docs/monitoring.md#room-on-the-disks
      - alert: BatonStorageFull
        expr: max by (job) (baton_storage_full) == 1
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "Writes fail, since a disk is full"
          manual: docs/monitoring.md#room-on-the-disks
      - alert: BatonBlockServerOut
        expr: max by (job, address) (baton_block_server_in_sync) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The block server at {{ $labels.address }} is out or behind"
          manual: docs/block-servers.md#health
      - alert: BatonBlockServerFilling
        expr: max by (job, address) (baton_block_server_bytes / (baton_block_server_bytes + baton_block_server_free_bytes)) >= 0.8
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The block server at {{ $labels.address }} has used {{ $value | humanizePercentage }} of its room"
          manual: docs/monitoring.md#room-on-the-disks
      - alert: BatonSlicesUnavailable
        expr: min by (job) (baton_slices_unavailable) > 0
        for: 15s
        labels: { severity: critical }
        annotations:
          summary: "Some blocks cannot be read until more of their servers run"
          manual: docs/block-servers.md#health
  - name: baton-feed
    rules:
      - alert: BatonSlotBehind
        expr: max by (job, slot) (baton_slot_lag_bytes / baton_slot_max_lag_bytes) > 0.5
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The slot {{ $labels.slot }} has used {{ $value | humanizePercentage }} of its room"
          manual: docs/feed.md#a-slot-that-falls-behind
      - alert: BatonSlotLost
        expr: max by (job, slot) (baton_slot_lost) == 1
        for: 0s
        labels: { severity: critical }
        annotations:
          summary: "The slot {{ $labels.slot }} is lost"
          manual: docs/feed.md#a-slot-that-falls-behind

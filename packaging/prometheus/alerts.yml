# Scrape `/metrics` of every node, and of one `tidewater explorer`, in jobs whose names start with "tidewater".
# docs/operating/monitoring.md says what each metric is. `promtool test rules alerts_test.yml` tests these rules.
groups:
  - name: tidewater
    rules:
      - alert: QuorumLost
        expr: tidewater_quorum_margin < 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: Too few validators vote, so every lane stands still. `tidewater health` names the missing.

      - alert: QuorumAtRisk
        expr: tidewater_quorum_margin == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The network can lose no more validators. `tidewater health` names the missing.

      - alert: LaneFrozen
        expr: max by (source) (tidewater_lane_frozen) > 0
        labels: {severity: page}
        annotations:
          summary: Evidence has frozen lanes from ledger {{ $labels.source }}. See `tidewater evidence list`.

      - alert: LanePaused
        expr: max by (source) (tidewater_lane_paused) > 0
        labels: {severity: page}
        annotations:
          summary: A lane from ledger {{ $labels.source }} is paused. `tidewater limits` says why.

      - alert: RefundsSuspended
        expr: max by (source, asset) (tidewater_lane_suspense - min_over_time(tidewater_lane_suspense[1h])) > 0
        labels: {severity: page}
        annotations:
          summary: Refunds from ledger {{ $labels.source }} went to the suspense account. They are forged, or are owed to their senders. See `tidewater limits`.

      - alert: PositionNearCap
        expr: max by (source, asset) (tidewater_lane_position / tidewater_lane_position_cap) > 0.8
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The position with ledger {{ $labels.source }} in asset {{ $labels.asset }} is above 80% of its cap.

      - alert: LaneLate
        expr: max by (destination) (tidewater_lane_oldest_seconds) > 10
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Messages to ledger {{ $labels.destination }} wait longer than promised. `tidewater status` says why.

      - alert: LedgerDown
        expr: tidewater_ledger_live == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: Ledger {{ $labels.ledger }} is unreachable or makes no blocks.

      - alert: NobodyWatches
        expr: absent(tidewater_quorum_margin)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: No explorer is being scraped, so a lost quorum or a late lane would raise no alert.

      - alert: RecoveryPending
        expr: tidewater_recovery_due_seconds
        labels: {severity: page}
        annotations:
          summary: The governors of ledger {{ $labels.ledger }} have ordered a recovery. See `tidewater health`.

      - alert: ValidatorNotVoting
        expr: tidewater_validator_voting == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The validator at index {{ $labels.index }} is silent or far behind.

      - alert: EvidenceFound
        expr: tidewater_relayer_evidence > tidewater_relayer_evidence offset 1h
        labels: {severity: ticket}
        annotations:
          summary: Somebody has signed two things that cannot both be true. See `tidewater evidence list`.

      - alert: FalseSubmissions
        expr: sum by (reason) (rate(tidewater_submissions_invalid_total[5m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Replicas keep refusing what a relayer brings ({{ $labels.reason }}).

      - alert: ValidatorAbstains
        expr: tidewater_validator_abstaining == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot sign for ledger {{ $labels.source }}. Its log says why."

      - alert: ValidatorLogDamaged
        expr: tidewater_validator_damaged_logs > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found its write-ahead log damaged, and has forgotten what it signed before."

      - alert: StorageDamaged
        # A counter that is new may have found the damage as its process started.
        expr: increase(tidewater_storage_damage_total[1h]) > 0 or (tidewater_storage_damage_total > 0 unless tidewater_storage_damage_total offset 1h)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} found stored data damaged. Check its disk."

      - alert: LedgerBlocksLost
        expr: tidewater_ledger_blocks_lost == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses to sign, because its ledger has lost final blocks. See `tidewater health`."

      - alert: LedgerOverloaded
        expr: tidewater_ledger_overloaded == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} says that its ledger cannot keep up. Check its links, disks and processors."

      - alert: ClockWrong
        expr: tidewater_clock_error_ms != 0
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value }} ms ahead of the validators'."

      - alert: ArchiveDown
        expr: tidewater_archive_live == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The archive of ledger {{ $labels.ledger }} does not answer, and misses what is pruned meanwhile.

      - alert: ArchiveBehind
        expr: tidewater_archive_lag_seconds > 30 and on (instance, ledger) tidewater_ledger_live == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The archive of ledger {{ $labels.ledger }} is behind, and may miss what is pruned. Its log says why.

      - alert: ArchiveDiskShort
        expr: tidewater_archive_disk_short == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} stores nothing, since its disk has less than `min_free_bytes`."

      - alert: ArchiveHasGaps
        expr: tidewater_archive_gaps > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks records that no other copy has supplied. A statement lists them."

      - alert: WebhookFailing
        expr: tidewater_archive_webhook_failures > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The webhook {{ $labels.name }} of {{ $labels.instance }} posts no credits. Its log says why."

      - alert: NodeDown
        expr: up{job=~"tidewater.*"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: the thirteenth loss warns, and the fourteenth says that the lanes have stopped
    interval: 1m
    input_series:
      - {series: tidewater_quorum_margin, values: 13 13 0 0 0 -1 -1}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 1m, exp_samples: []}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="QuorumAtRisk"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{alertname="QuorumLost"}', value: 1}]

  - name: a destination's outage raises one alert, however many lanes lead there
    interval: 1m
    input_series:
      - {series: tidewater_quorum_margin, values: 13 13 13}
      - {series: 'tidewater_lane_oldest_seconds{source="0",destination="5"}', values: 0 60 120}
      - {series: 'tidewater_lane_oldest_seconds{source="1",destination="5"}', values: 0 60 120}
      - {series: 'tidewater_lane_oldest_seconds{source="0",destination="1"}', values: 0 0.1 0}
    promql_expr_test:
      - expr: count by (alertname, destination) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples: [{labels: '{alertname="LaneLate",destination="5"}', value: 1}]

  - name: a position warns as it nears its cap, and the first refund in suspense pages
    interval: 1m
    input_series:
      - {series: tidewater_quorum_margin, values: 13x5}
      - {series: 'tidewater_lane_position{source="0",asset="1"}', values: 10 90 90 90 100 100}
      - {series: 'tidewater_lane_position_cap{source="0",asset="1"}', values: 100x5}
      - {series: 'tidewater_lane_suspense{source="0",asset="1"}', values: 0 0 0 0 3 3}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="PositionNearCap"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 4m
        exp_samples: [{labels: '{alertname="RefundsSuspended"}', value: 1}]

  - name: each problem of an archive raises an alert, but none is blamed for its ledger's outage
    interval: 1m
    input_series:
      - {series: tidewater_quorum_margin, values: 13x6}
      - {series: 'tidewater_archive_live{ledger="0"}', values: 0x6}
      - {series: 'tidewater_archive_lag_seconds{ledger="1"}', values: 60x6}
      - {series: 'tidewater_archive_lag_seconds{ledger="2"}', values: 60x6}
      - {series: 'tidewater_ledger_live{ledger="1"}', values: 1x6}
      - {series: 'tidewater_ledger_live{ledger="2"}', values: 0x6}
      - {series: tidewater_archive_disk_short, values: 1x6}
      - {series: tidewater_archive_gaps, values: 2x6}
      - {series: 'tidewater_archive_webhook_failures{name="core"}', values: 1+1x6}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - {labels: '{alertname="ArchiveDown"}', value: 1}
          - {labels: '{alertname="ArchiveBehind"}', value: 1}
          - {labels: '{alertname="ArchiveDiskShort"}', value: 1}
          - {labels: '{alertname="ArchiveHasGaps"}', value: 1}
          - {labels: '{alertname="WebhookFailing"}', value: 1}
          - {labels: '{alertname="LedgerDown"}', value: 1}

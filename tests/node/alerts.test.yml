rule_files: [../../packaging/alerts.yml]
evaluation_interval: 5s
tests:
  - interval: 5s
    input_series:
      - series: framelock_output_frames_total{instance="rx",output="world/out1",kind="picture"}
        values: 0+250x40
      - series: framelock_output_frames_total{instance="rx",output="world/out1",kind="marked"}
        values: 0x20 3x19
      - series: framelock_alarm{instance="r1",kind="path_down",subject="v1"}
        values: _x19 1x20
    promql_expr_test:
      - expr: ALERTS
        eval_time: 90s
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 130s
        exp_samples:
          - { labels: '{alertname="FramelockViewersSeeRepeats"}', value: 1 }
          - { labels: '{alertname="FramelockAlarm"}', value: 1 }

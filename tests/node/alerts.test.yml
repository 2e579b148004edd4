# At Prometheus's defaults, which are to scrape and evaluate once a minute.
rule_files: [../../packaging/alerts.yml]
evaluation_interval: 1m
tests:
  # Scrapes fall between evaluations, so a range of one minute holds only one.
  - interval: 30s
    input_series:
      - series: up{job="framelock",instance="r2"}
        values: _ 1 _ 1 _ 1 _ 1 _ 1 _ 0 _ 0 _ 0
      - series: framelock_output_frames_total{instance="rx",output="world/out1",kind="picture"}
        values: _ 0 _ 3000 _ 6000 _ 9000 _ 12000 _ 15000 _ 17997 _ 20997
      - series: framelock_output_frames_total{instance="rx",output="world/out1",kind="marked"}
        values: _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 3 _ 3
      - series: framelock_output_frames_total{instance="rx",output="world/out2",kind="picture"}
        values: _ 0 _ 3000 _ 6000 _ 9000 _ 12000 _ 15000 _ 15000 _ 15000
      - series: framelock_answers_total{instance="desk",result="unknown"}
        values: _ 0 _ 0 _ 0 _ 0 _ 0 _ 0 _ 1 _ 1
      - series: framelock_alarm{instance="r1",kind="path_down",subject="v1"}
        values: _ _ _ _ _ _ _ _ _ _ _ 1 _ 1 _ 1
      - series: framelock_path_loss_ratio{instance="r1",path="1",peer="v1"}
        values: _ 0 _ 0 _ 0 _ 0 _ 0 _ 0.1 _ 0.1 _ 0.1
      - series: framelock_clock_error_seconds{instance="v1"}
        values: _ 0 _ 0 _ 0 _ 0 _ 0 _ 0.01 _ 0.01 _ 0.01
    promql_expr_test:
      - expr: ALERTS
        eval_time: 5m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="FramelockNodeDown"}', value: 1 }
          - { labels: '{alertname="FramelockViewersSeeRepeats"}', value: 1 }
          - { labels: '{alertname="FramelockOutputStopped"}', value: 1 }
          - { labels: '{alertname="FramelockTakesUnanswered"}', value: 1 }
          - { labels: '{alertname="FramelockAlarm"}', value: 1 }
          - { labels: '{alertname="FramelockPathLossy"}', value: 1 }
          - { labels: '{alertname="FramelockClockUncertain"}', value: 1 }
  # A production that is rigging, and a venue that no live one uses, page nobody.
  - interval: 1m
    input_series:
      - series: framelock_output_frames_total{instance="rx",output="red-1/out1",kind="marked"}
        values: 0 50 100 100 100
      - series: framelock_muted{instance="rx",output="red-1/out1"}
        values: 1 1 1 1 1
      - series: framelock_path_loss_ratio{instance="r1",path="1",peer="v2"}
        values: 1 1 1 1 1
      - series: framelock_muted{instance="r1",peer="v2"}
        values: 1 1 1 1 1
    promql_expr_test:
      - expr: ALERTS
        eval_time: 4m
        exp_samples: []

# Prometheus alert rules. They expect a scrape job named "framelock" that covers every node.
# A range must hold two scrapes, so these suit any interval up to the default of a minute, with one missed.
# docs/alarms.md says what to do about each kind of alarm.
groups:
  - name: framelock
    rules:
      - alert: FramelockNodeDown
        expr: up{job="framelock"} == 0
        for: 10s
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: FramelockViewersSeeRepeats
        expr: sum by (instance, output) (increase(framelock_output_frames_total{kind!="picture"}[3m])) > 0
          unless on (instance, output) max_over_time(framelock_muted[3m]) == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.output }} has repeated or skipped frames in the last three minutes"

      - alert: FramelockOutputStopped
        expr: sum by (instance, output) (irate(framelock_output_frames_total[3m])) == 0
          unless on (instance, output) framelock_muted == 1
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.output }} hands on no frames at all"

      - alert: FramelockTakesUnanswered
        expr: increase(framelock_answers_total{result="unknown"}[3m]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Operators at {{ $labels.instance }} cannot tell whether their takes went to air"

      - alert: FramelockAlarm
        expr: framelock_alarm == 1
        for: 15s
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.kind }}: {{ $labels.subject }}"

      - alert: FramelockPathLossy
        expr: framelock_path_loss_ratio > 0.05 unless on (instance, peer) framelock_muted == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Path {{ $labels.path }} to {{ $labels.peer }} loses over 5% of its packets"

      - alert: FramelockClockUncertain
        expr: framelock_clock_error_seconds > 0.005
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Show time at {{ $labels.instance }} may be over 5 ms out"

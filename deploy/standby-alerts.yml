# For a cluster that has a standby. Add this to rule_files in prometheus.yml, and the standby to nodes.yml.
groups:
  - name: anabranch-standby
    rules:
      - alert: AnabranchStandbyBehind
        expr: anabranch_backup_lag_seconds > 30
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A disaster would now lose {{ $value }} seconds of events. The log of {{ $labels.instance }} says what it waits for."
      - alert: AnabranchStandbyGone
        expr: absent(anabranch_backup_lag_seconds)
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "No standby is running, so a disaster would lose all since its last backup. Its log says why it stopped."
      - alert: AnabranchStandbyUnchecked
        expr: anabranch_backup_unchecked_seconds > 3600
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has not seen all its files for {{ $value }} seconds, so its backups may lack one. Its location is very large, or slow to list."

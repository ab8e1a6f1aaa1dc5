# `page` means that clients are waiting, or soon will be, or that events are lost. `ticket` means that the store is coping.
groups:
  - name: anabranch
    rules:
      - alert: AnabranchNoLeader
        expr: absent(anabranch_controller_leading == 1 and on (instance) anabranch_ready == 1)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No controller that is ready leads, so nothing can fail over, and commits may be waiting. Each controller's /readyz says why."
      - alert: AnabranchRegistryUnusable
        expr: anabranch_registry_usable == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The registry is down or takes no writes, so nothing can fail over, and the logs will fill. /readyz on {{ $labels.instance }} says why."
      - alert: AnabranchRegistryMemberUnusable
        expr: anabranch_problems{cause=~"registry|registry_member"} > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "A member of etcd cannot be used, or a host cannot reach the registry. `anabranch status` says which, and why."
      - alert: AnabranchCannotTier
        expr: anabranch_problems{cause=~"storage|cannot_tier"} > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Events cannot go to long-term storage, so the logs will fill. `anabranch status` says why."
      - alert: AnabranchReadOnly
        expr: anabranch_problems{cause="read_only"} > 0
        labels: { severity: page }
        annotations:
          summary: "The cluster is read-only for good, so all writes are refused. `anabranch status` says why."
      - alert: AnabranchCannotRead
        expr: anabranch_problems{cause="cannot_read"} > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "An object in long-term storage is damaged or cannot be read, so its readers fail or wait. `anabranch status` says why."
      - alert: AnabranchCannotDelete
        expr: anabranch_problems{cause="cannot_delete"} > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Objects that nothing needs are not being deleted. `anabranch status` says why."
      - alert: AnabranchZoneNeeded
        expr: anabranch_problems{cause="zone_needed"} > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The cluster would not survive the loss of a zone. `anabranch status` says which, and why."
      - alert: AnabranchRecoveryWaits
        expr: anabranch_recovery_waiting == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The takeover of {{ $labels.log }} is waiting. /readyz on {{ $labels.instance }} says for what. If it is a log server that is gone for good, run `anabranch node declare-lost`."
      - alert: AnabranchContainerNotServed
        expr: max by (log) (anabranch_container_serving) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "No host serves {{ $labels.log }}, so its segments' writers are waiting."
      - alert: AnabranchContainerHalted
        expr: anabranch_container_halted == 1
        labels: { severity: page }
        annotations:
          summary: "A broken invariant has stopped {{ $labels.log }}. /readyz on {{ $labels.instance }} says which."
      - alert: AnabranchLostQuorum
        expr: increase(anabranch_occurrences_total{what="container_lost_quorum"}[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A container on {{ $labels.instance }} has been without a quorum of log servers."
      - alert: AnabranchNodeDown
        expr: up{job="anabranch"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} cannot be scraped."
      - alert: AnabranchNodeNotReady
        expr: anabranch_ready == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The {{ $labels.role }} at {{ $labels.instance }} is not ready. Its /readyz says why."
      - alert: AnabranchHostDown
        expr: anabranch_host_up == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The leader does not hear from {{ $labels.host }}."
      - alert: AnabranchLogServerDown
        expr: anabranch_log_server_up == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.log_server }} does not answer the leader."
      - alert: AnabranchNodeSick
        expr: anabranch_host_sick == 1 or anabranch_log_server_sick == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Load is being kept off {{ $labels.host }}{{ $labels.log_server }}. `anabranch status` says why."
      - alert: AnabranchMixedBuilds
        expr: increase(anabranch_occurrences_total{what="wrong_version"}[10m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has called a node whose build has another protocol. Its log says which."
      - alert: AnabranchLeaderChanging
        expr: sum(increase(anabranch_occurrences_total{what="controller_took_over"}[10m])) > 3
        labels: { severity: ticket }
        annotations:
          summary: "The controllers keep taking over from each other. Look at the network between them."
      - alert: AnabranchDiskTrouble
        expr: increase(anabranch_occurrences_total{what=~"log_server_disk_full|log_server_read_damaged_entry"}[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has had {{ $labels.what }}. Look at its disk."
      - alert: AnabranchScrubOverdue
        expr: anabranch_log_scrub_age_seconds > 86400 or anabranch_object_scrub_age_seconds > 60 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} has not read all its data back for long, so damage may go unnoticed."
      - alert: AnabranchDiskLostData
        expr: >-
          anabranch_occurrences_total{what="log_server_lineage_broken"} > 0
          unless anabranch_occurrences_total{what="log_server_lineage_broken"} offset 1h > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} started with a disk that is empty, old or damaged."
      - alert: AnabranchSlowSyncs
        expr: histogram_quantile(0.99, rate(anabranch_log_sync_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "The disk of {{ $labels.instance }} is slow."
      - alert: AnabranchLogFilling
        expr: anabranch_log_free_bytes / anabranch_log_room_bytes < 0.25
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is short of room. Long-term storage is probably slow or away."
      - alert: AnabranchBacklogGrowing
        expr: anabranch_tiering_backlog_bytes > 1e9 and deriv(anabranch_tiering_backlog_bytes[5m]) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Long-term storage is falling behind {{ $labels.log }}."
      - alert: AnabranchStorageNotRecognized
        expr: increase(anabranch_occurrences_total{what="storage_not_recognized"}[1m]) > 0
        labels: { severity: page }
        annotations:
          summary: "The long-term storage of {{ $labels.instance }} is unmounted, empty or an old copy. Nothing is put there, so its logs are filling."
      - alert: AnabranchObjectsMissing
        expr: increase(anabranch_occurrences_total{what="objects_missing"}[1m]) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "The long-term storage of {{ $labels.instance }} lacks objects that hold events. If it has been moved, keep the old storage."
      - alert: AnabranchCollectionHeldBack
        expr: increase(anabranch_occurrences_total{what=~"index_page_unreadable|collection_failed"}[2m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot delete objects that retention has freed ({{ $labels.what }}). Its log says why."
      - alert: AnabranchCannotCompact
        expr: anabranch_problems{cause="cannot_compact"} > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A stream cannot be compacted, so it grows. `anabranch status` says which, and why."
      - alert: AnabranchTopicOverLimit
        expr: anabranch_problems{cause="over_limit"} > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A topic's retention frees no room, so it grows. `anabranch status` says which, and why."
      - alert: AnabranchObjectsHeld
        expr: sum(anabranch_held_bytes) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $value | humanize }}B of objects are no longer needed, but are older than the cluster's last full restart. If this cluster is not a copy, run `anabranch node claim-storage`."
      - alert: AnabranchForeignObjects
        expr: increase(anabranch_occurrences_total{what="foreign_objects_found"}[1m]) > 0
        labels: { severity: page }
        annotations:
          summary: "The long-term storage of {{ $labels.instance }} has objects that this cluster never made. Nothing is put or deleted there, so its logs are filling."
      - alert: AnabranchThrottling
        expr: avg_over_time(anabranch_throttled[2m]) > 0.5
        labels: { severity: page }
        annotations:
          summary: "Writers to {{ $labels.log }} are being slowed for lack of room."
      - alert: AnabranchSlowAcknowledgements
        expr: histogram_quantile(0.99, sum by (le) (rate(anabranch_acknowledgement_seconds_bucket[5m]))) > 0.2
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "One write in a hundred takes over 200 ms."
      - alert: AnabranchSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(anabranch_commit_seconds_bucket[5m]))) > 3
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "One commit in a hundred takes over 3 s."
      - alert: AnabranchMergesOverdue
        expr: anabranch_merge_delay_seconds > 5
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Commits are not being merged, so their readers are waiting. `anabranch node wait` names the containers."
      - alert: AnabranchPieceUnreadable
        expr: increase(anabranch_occurrences_total{what="piece_unreadable"}[1m]) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "Committed events are damaged or missing, and their segments are waiting. `anabranch status` names the objects to restore."
      - alert: AnabranchPieceLost
        expr: increase(anabranch_occurrences_total{what="piece_lost"}[1h]) > 0
        labels: { severity: page }
        annotations:
          summary: "An operator has given up committed events that could not be read. The log of {{ $labels.instance }} says which."
      - alert: AnabranchOldTransaction
        expr: anabranch_oldest_transaction_age_seconds > 900
        labels: { severity: ticket }
        annotations:
          summary: "A transaction has been open for over 15 minutes. `anabranch txn list` shows it."
      - alert: AnabranchGroupFallingBehind
        expr: anabranch_group_lag_bytes > 1e9 and deriv(anabranch_group_lag_bytes[10m]) > 0
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "Group {{ $labels.group }} reads more slowly than its stream is written."
      - alert: AnabranchGroupBehind
        expr: anabranch_group_lag_seconds > anabranch_group_lag_limit_seconds and anabranch_group_members > 0
        for: 3m
        labels: { severity: page }
        annotations:
          summary: "The oldest unread event of group {{ $labels.group }} has waited {{ $value | humanizeDuration }}. `anabranch group describe` shows which workers are behind."
      - alert: AnabranchGroupAbandoned
        expr: anabranch_group_members == 0 and anabranch_group_lag_bytes > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Group {{ $labels.group }} has events to read, and no members."
      - alert: AnabranchCertificateExpiring
        expr: anabranch_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.file }} of {{ $labels.instance }} expires within 30 days. See \"Renewing certificates\" in the runbook."
      - alert: AnabranchCertificateAboutToExpire
        expr: anabranch_certificate_expiry_timestamp_seconds - time() < 3 * 86400
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.file }} of {{ $labels.instance }} expires within 3 days, and no one can then connect to the node."
      - alert: AnabranchCertificateNotRenewed
        expr: anabranch_certificate_renewal_failing == 1
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} cannot use its new certificates, and keeps the old ones. Its log says why."

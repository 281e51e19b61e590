# Prometheus alert rules. They assume one fleet, scraped every 15 s or more often as the job "draftcell".
groups:
  - name: draftcell promises
    rules:
      - alert: DraftcellCellNotServed
        expr: max by (cell) (draftcell_serving) == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "Cell {{ $labels.cell }} has no serving primary. `draftcell status` says what it is waiting for."

      - alert: DraftcellCellVanished
        expr: count by (cell) (last_over_time(draftcell_serving[10m])) unless count by (cell) (draftcell_serving)
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "No server reports cell {{ $labels.cell }}. Its servers are all down, or it left the fleet file."

      - alert: DraftcellLongWait
        expr: max by (cell) (draftcell_longest_wait_seconds) > 2
        labels: { severity: page }
        annotations:
          summary: "A phone in cell {{ $labels.cell }} went without a token for more than the promised 2 s."

      - alert: DraftcellLateFailover
        expr: max by (cell) (draftcell_outage_seconds) >= 5
        labels: { severity: page }
        annotations:
          summary: "Cell {{ $labels.cell }} went unserved for more than the promised 5 s. Read its new primary's log."

      - alert: DraftcellRidersLate
        expr: >
          max by (cell) (draftcell_late_requests / draftcell_recent_requests) >= 0.1
          and max by (cell) (draftcell_late_requests) >= 5
        for: 2m
        labels: { severity: page }
        annotations:
          summary: >-
            {{ $value | humanizePercentage }} of the riders of cell {{ $labels.cell }} are not on time. Its limit is
            {{ with printf "topk(1, sum by (limit) (sum_over_time(draftcell_limit{cell='%s'}[2m])))" $labels.cell | query -}}
            {{ . | first | label "limit" }}{{ end }}.

      - alert: DraftcellTextsDiffer
        expr: draftcell_concern{cause="texts"} == 1
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} found two texts for one reply, so an engine is not deterministic."

      - alert: DraftcellSharesBroken
        expr: >
          max by (cell) (draftcell_uplink_allotted_ratio) > 1
          or min by (cell) (draftcell_uplink_smallest_share_ratio) < 0.001
        labels: { severity: page }
        annotations:
          summary: "The shares of cell {{ $labels.cell }} exceed its uplink, or one is under the 0.1% floor."

      - alert: DraftcellUnhealthy
        expr: draftcell_healthy == 0
        for: 15s
        labels: { severity: page }
        annotations:
          summary: "Phones are not being served by {{ $labels.instance }}. Its /health says why."

      - alert: DraftcellPhonesDenied
        expr: draftcell_concern{cause="denials"} == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} is denying every phone. `draftcell status` gives the reason."

  - name: draftcell risks
    rules:
      - alert: DraftcellNoFailover
        expr: draftcell_concern{cause=~"records|secrets|engine"} == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The next failover of {{ $labels.instance }} would fail ({{ $labels.cause }}). See `draftcell status`."

      - alert: DraftcellFailoverAtRisk
        expr: draftcell_concern{cause=~"stalls|settings|unreached|peer|site|shaper|room|spare_links|round_trip|disk_space|damage"} == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "The next failover of {{ $labels.instance }} may fail ({{ $labels.cause }}). See `draftcell status`."

      - alert: DraftcellInDoubt
        expr: draftcell_concern{cause="doubt"} == 1
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "A cell on {{ $labels.instance }} went on without a server, so some riders wait. See `draftcell status`."

      - alert: DraftcellCertificateEnding
        expr: draftcell_concern{cause="certificate"} == 1
        labels: { severity: ticket }
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 14 days, or callers refuse it."

      - alert: DraftcellModerationDown
        expr: draftcell_concern{cause="moderation"} == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} cannot have requests moderated. `draftcell status` says why."

      - alert: DraftcellCannotMove
        expr: draftcell_concern{cause="handover"} == 1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A cell on {{ $labels.instance }} cannot go home or be drained. `draftcell status` says why."

      - alert: DraftcellServerDown
        expr: up{job="draftcell"} == 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: DraftcellCrashLoop
        expr: changes(process_start_time_seconds{job="draftcell"}[10m]) >= 3
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. A server stops rather than break a promise; read its log."

      - alert: DraftcellShortOfStandbys
        expr: max by (cell) (draftcell_standbys_wanted - draftcell_standbys) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "Cell {{ $labels.cell }} has fewer standbys in step than it should."

      - alert: DraftcellFlapping
        expr: changes((max by (cell) (draftcell_epoch))[10m:15s]) > 6
        labels: { severity: ticket }
        annotations:
          summary: "Cell {{ $labels.cell }} has changed hands more than six times in ten minutes."

      - alert: DraftcellSlowSaves
        expr: histogram_quantile(0.99, sum by (cell, le) (rate(draftcell_save_seconds_bucket[5m]))) > 0.25
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Saves in cell {{ $labels.cell }} are slow. Look at its servers' disks and links."

      - alert: DraftcellSlowFirstToken
        expr: max by (cell) (draftcell_longest_unanswered_seconds) > 10
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "Riders in cell {{ $labels.cell }} wait over 10 s from their ask to a first token."

      - alert: DraftcellFull
        expr: sum by (cell) (rate(draftcell_refusals_total{reason="full"}[2m])) > 0
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "Cell {{ $labels.cell }} is turning phones away."

      - alert: DraftcellShaperSilent
        expr: max by (cell) (draftcell_shaper_silence_seconds) > 10
        labels: { severity: ticket }
        annotations:
          summary: "The shaper of cell {{ $labels.cell }} is not taking shares."

      - alert: DraftcellFewFilesLeft
        expr: >
          process_open_fds{job="draftcell"} / process_max_fds > 0.8
          or draftcell_front_process_open_fds / draftcell_front_process_max_fds > 0.8
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} is running out of file descriptors."

# Sample Prometheus alerts, for a scrape job named tallyhall. docs/failures.md says what to do.
groups:
  - name: tallyhall
    rules:
      # The other alerts need a node that answers. This one also fires if the job has no targets.
      - alert: TallyhallNoNodeReady
        expr: absent(tallyhall_ready == 1)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No node is up and ready, or none can be scraped."}
      - alert: TallyhallSeveralNodesDown
        expr: count(up{job="tallyhall"} == 0) > 1
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Ranges that lay only on these nodes have nobody to report them."}
      - alert: TallyhallRangeUnavailable
        expr: tallyhall_leaderless_replicas > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "A range has no leader; `tallyhall status` says what it waits for."}
      # A replica that alone has stopped is rebuilt from its peers, usually within seconds.
      - alert: TallyhallRangeStopped
        expr: tallyhall_stopped_replica == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Range {{ $labels.range }} has stopped at a command of the workspace '{{ $labels.workspace }}': {{ $labels.cause }}"}
      - alert: TallyhallLeaderFaults
        expr: increase(tallyhall_leader_faults_total[15m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A bug has failed calls on this node; its log has the cause."}
      - alert: TallyhallNoAgreedTime
        expr: tallyhall_clock_known == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Too few of this node's peers agree on the time."}
      - alert: TallyhallSlowNode
        expr: tallyhall_slow == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "This node's {{ $labels.cause }} is much slower than its peers', so it leads nothing."}
      # Most `moving` answers only name a new leader, so those count only if they are most of all answers.
      # The window is shorter than the wait, so one burst pages nobody.
      - alert: TallyhallRefusing
        expr: >
          sum(rate(tallyhall_attempts_total{status=~"busy|unknown"}[2m]))
          / sum(rate(tallyhall_attempts_total[2m])) > 0.01
          or sum(rate(tallyhall_attempts_total{status="moving"}[2m]))
          / sum(rate(tallyhall_attempts_total[2m])) > 0.5
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Over 1% of attempts are busy or unknown, or over half are redirected."}
      # Callers learn a new leader at once, so this many means that some cannot reach it or never keep a route.
      - alert: TallyhallRedirecting
        expr: >
          sum(rate(tallyhall_attempts_total{status="moving"}[2m]))
          / sum(rate(tallyhall_attempts_total[2m])) > 0.01
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "Over 1% of attempts have been redirected for half an hour. Check that callers reach every node."}
      # A request that reaches no leader makes no attempt.
      - alert: TallyhallHttpFailing
        expr: >
          sum(rate(tallyhall_http_responses_total{code=~"5.."}[5m]))
          / sum(rate(tallyhall_http_responses_total[5m])) > 0.01
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Over 1% of HTTP requests get no answer that they can use."}
      # A node that is given replicas fills quickly, and then stops. A removed one has no present value.
      - alert: TallyhallDiskFilling
        expr: >
          predict_linear(tallyhall_disk_free_bytes[3h], 6 * 3600) < 1e9
          and tallyhall_disk_free_bytes < tallyhall_disk_free_bytes offset 20m
          and deriv(tallyhall_disk_free_bytes[20m]) < deriv(tallyhall_disk_free_bytes[3h]) / 4
        for: 30m
        labels: {severity: page}
        annotations: {summary: "The disk will be full within six hours."}
      - alert: TallyhallDiskNearlyFull
        expr: tallyhall_disk_free_bytes < 1e9
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Under 1 GB is free. At 256 MiB, the node decides no new keys."}
      - alert: TallyhallNodeDown
        expr: up{job="tallyhall"} == 0 or tallyhall_ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A node is down, has not caught up, or sees no leader."}
      - alert: TallyhallIndexMemoryFilling
        expr: tallyhall_index_memory_bytes / tallyhall_index_memory_max_bytes > 0.8
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Raise index-memory-mb, or add nodes."}
      - alert: TallyhallStateFilling
        # Sign-ups on the default plan are refused from half of the budget on.
        expr: tallyhall_state_bytes / tallyhall_state_max_bytes > 0.4
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "New workspaces will soon be refused. Raise -Xmx, or add nodes."}
      - alert: TallyhallRefusingForMemory
        expr: sum by (kind) (rate(tallyhall_state_refusals_total[5m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "A workspace has used its share of the heap, or new ones do not fit."}
      - alert: TallyhallNodeOverHalfBusy
        expr: rate(tallyhall_decision_thread_busy_seconds_total[5m]) > 0.5
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "This node could not take a failed peer's load."}
      - alert: TallyhallSlowDisk
        expr: histogram_quantile(0.99, rate(tallyhall_log_write_seconds_bucket[5m])) > 0.025
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "Log writes are slow, and decisions wait for them."}
      - alert: TallyhallClockWrong
        expr: abs(tallyhall_clock_error_seconds) > 1
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "This machine's clock differs from its peers'."}
      - alert: TallyhallCertificateEnding
        expr: tallyhall_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: ticket}
        annotations: {summary: "Run `tallyhall credentials` again. Restart the nodes in turn, or together if it has expired."}
      # Each of these counts a loss. A new node may count one before it is first scraped.
      - alert: TallyhallGatewayCallsAbandoned
        expr: >-
          increase(tallyhall_gateway_abandoned_total[1h]) > 0
          or (tallyhall_gateway_abandoned_total > 0 unless tallyhall_gateway_abandoned_total offset 1h)
        labels: {severity: ticket}
        annotations: {summary: "Requests that were not served may stay billed. The node's log has their keys."}
      - alert: TallyhallGatewayRecordsRefused
        expr: increase(tallyhall_gateway_refused_records_total[15m]) > 0
        labels: {severity: page}
        annotations: {summary: "Envoy reports finished work, which is not billed. Use `tallyhall bill-log`."}
      - alert: TallyhallWebhooksDropped
        expr: >-
          increase(tallyhall_webhooks_dropped_total[1h]) > 0
          or (tallyhall_webhooks_dropped_total > 0 unless tallyhall_webhooks_dropped_total offset 1h)
        labels: {severity: ticket}
        annotations: {summary: "Alerts were given up before the webhook's receiver took them."}
      # For `tallyhall backup --every 5 --metrics`. Scrape it as the job tallyhall-backup.
      - alert: TallyhallBackupOld
        expr: tallyhall_backup_age_seconds > 60
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Losing the cluster now would lose over a minute. The backup's log says why."}
      - alert: TallyhallBackupGone
        expr: >-
          count by (job) (max_over_time(tallyhall_backup_age_seconds[1d]))
          unless count by (job) (tallyhall_backup_age_seconds)
          or up == 0 and on (job, instance) max_over_time(tallyhall_backup_age_seconds[1d])
          or up{job=~".*backup.*"} == 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "A backup command has stopped, or cannot be scraped."}
      - alert: TallyhallBackupUnproved
        expr: tallyhall_backup_proof_age_seconds > 2 * 3600 or increase(tallyhall_backup_missed_keys_total[1h]) > 0
        labels: {severity: ticket}
        annotations: {summary: "The backup's proofs fail, or one has found keys missing. Read its log."}

# promtool test rules deploy/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: one node of three is down, and nobody is paged
    interval: 1m
    input_series:
      - {series: 'up{job="tallyhall",instance="a"}', values: 1x5 0x30}
      - {series: 'up{job="tallyhall",instance="b"}', values: 1x36}
      - {series: 'tallyhall_ready{job="tallyhall",instance="b"}', values: 1x36}
      - {series: 'tallyhall_attempts_total{status="allowed"}', values: 0+1000x36}
      - {series: 'tallyhall_attempts_total{status="moving"}', values: 0+2x36}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{alertname="TallyhallNodeDown",severity="ticket"}', value: 1}]
  - name: every node is down
    interval: 1m
    input_series:
      - {series: 'up{job="tallyhall",instance="a"}', values: 1x5 0x30}
      - {series: 'up{job="tallyhall",instance="b"}', values: 1x5 0x30}
      - {series: 'tallyhall_ready{job="tallyhall",instance="a"}', values: 1x5 stale}
    promql_expr_test:
      - expr: &pages count by (alertname) (ALERTS{alertstate="firing",severity="page"})
        eval_time: 10m
        exp_samples:
          - {labels: '{alertname="TallyhallNoNodeReady"}', value: 1}
          - {labels: '{alertname="TallyhallSeveralNodesDown"}', value: 1}
  - name: service discovery has dropped every node
    interval: 1m
    input_series:
      - {series: 'up{job="tallyhall",instance="a"}', values: 1x5 stale}
      - {series: 'tallyhall_ready{job="tallyhall",instance="a"}', values: 1x5 stale}
    promql_expr_test:
      - expr: *pages
        eval_time: 10m
        exp_samples: [{labels: '{alertname="TallyhallNoNodeReady"}', value: 1}]
  - name: a stopped range pages with its workspace and cause, and a rebuilt replica does not
    interval: 30s
    input_series:
      - {series: 'tallyhall_stopped_replica{range="7",workspace="acme",cause="AssertionError: holding 1 of 0"}', values: 1x20}
      - {series: 'tallyhall_stopped_replica{range="8",workspace="zeta",cause="AssertionError"}', values: _x8 1 stale}
      - {series: 'tallyhall_leader_faults_total', values: 0x5 1x15}
    alert_rule_test:
      - alertname: TallyhallRangeStopped
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: page, range: "7", workspace: acme, cause: "AssertionError: holding 1 of 0"}
            exp_annotations: {summary: "Range 7 has stopped at a command of the workspace 'acme': AssertionError: holding 1 of 0"}
      - alertname: TallyhallLeaderFaults
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: ticket}
            exp_annotations: {summary: "A bug has failed calls on this node; its log has the cause."}
  - name: callers get only moving
    interval: 1m
    input_series:
      - {series: 'tallyhall_ready{job="tallyhall",instance="a"}', values: 1x30}
      - {series: 'tallyhall_attempts_total{status="moving"}', values: 0+100x30}
      - {series: 'tallyhall_http_responses_total{code="503"}', values: 0+10x30}
    promql_expr_test:
      - expr: *pages
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="TallyhallHttpFailing"}', value: 1}
          - {labels: '{alertname="TallyhallRefusing"}', value: 1}
  - name: the heap's budget warns before the default plan's sign-ups are refused
    interval: 1m
    input_series:
      - {series: 'tallyhall_state_bytes', values: 45x30}
      - {series: 'tallyhall_state_max_bytes', values: 100x30}
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing",alertname="TallyhallStateFilling"})
        eval_time: 20m
        exp_samples: [{labels: '{}', value: 1}]
  - name: one loss of each kind is told of for a while, on an old node and on a new one
    interval: 1m
    input_series:
      - {series: 'tallyhall_gateway_abandoned_total{instance="old"}', values: 0x70 1x90}
      - {series: 'tallyhall_gateway_abandoned_total{instance="new"}', values: _x70 1x90}
      - {series: 'tallyhall_webhooks_dropped_total{instance="old"}', values: 0x70 1x90}
      - {series: 'tallyhall_webhooks_dropped_total{instance="new"}', values: _x70 1x90}
      - {series: 'tallyhall_gateway_refused_records_total', values: 0x70 1x90}
    promql_expr_test:
      - expr: &losses count by (alertname) (ALERTS{alertstate="firing",alertname=~".*(Gateway|Webhooks).*"})
        eval_time: 65m
        exp_samples: []
      - expr: *losses
        eval_time: 75m
        exp_samples:
          - {labels: '{alertname="TallyhallGatewayCallsAbandoned"}', value: 2}
          - {labels: '{alertname="TallyhallGatewayRecordsRefused"}', value: 1}
          - {labels: '{alertname="TallyhallWebhooksDropped"}', value: 2}
      - expr: *losses
        eval_time: 150m
        exp_samples: []
  - name: a backup that falls behind pages, and so does one that disappears
    interval: 1m
    input_series:
      - {series: 'tallyhall_backup_age_seconds{job="backup"}', values: 6x9 66+60x9 stale}
      - {series: 'tallyhall_backup_proof_age_seconds{job="backup"}', values: 300x19 stale}
    promql_expr_test:
      - expr: &backups count by (alertname) (ALERTS{alertstate="firing",alertname=~".*Backup.*"})
        eval_time: 9m
        exp_samples: []
      - expr: *backups
        eval_time: 15m
        exp_samples: [{labels: '{alertname="TallyhallBackupOld"}', value: 1}]
      - expr: *backups
        eval_time: 30m
        exp_samples: [{labels: '{alertname="TallyhallBackupGone"}', value: 1}]
  - name: a backup that never started pages for as long as it is down
    interval: 2m
    input_series:
      - {series: 'up{job="tallyhall-backup"}', values: 0x1500}
    promql_expr_test:
      - {expr: *backups, eval_time: 48h1m, exp_samples: [{labels: '{alertname="TallyhallBackupGone"}', value: 1}]}
  - name: redirects and one burst of refusals page nobody, and lasting refusals do
    interval: 1m
    input_series:
      - {series: 'tallyhall_attempts_total{status="allowed"}', values: 0+300x40}
      - {series: 'tallyhall_attempts_total{status="moving"}', values: 0+100x40}
      - {series: 'tallyhall_attempts_total{status="busy"}', values: 0x10 500x14 500+20x15}
    promql_expr_test:
      - expr: &refusing count(max_over_time(ALERTS{alertstate="firing",alertname="TallyhallRefusing"}[25m]))
        eval_time: 25m
        exp_samples: []
      - {expr: *refusing, eval_time: 35m, exp_samples: [{labels: '{}', value: 1}]}
  - name: redirects are told of only if they last
    interval: 1m
    input_series:
      - {series: 'tallyhall_attempts_total{status="allowed"}', values: 0+1000x90}
      - {series: 'tallyhall_attempts_total{status="moving"}', values: 0+300x20 6000x20 6000+20x50}
    promql_expr_test:
      - expr: &redirecting count(max_over_time(ALERTS{alertstate="firing",alertname="TallyhallRedirecting"}[1h]))
        eval_time: 60m
        exp_samples: []
      - {expr: *redirecting, eval_time: 80m, exp_samples: [{labels: '{}', value: 1}]}
  - name: only a disk that goes on filling pages, or one that is nearly full
    interval: 1m
    input_series:
      - {series: 'tallyhall_disk_free_bytes{instance="new"}', values: 5e9-5e8x4 3e9-1e3x300}
      - {series: 'tallyhall_disk_free_bytes{instance="relieving"}', values: 5e9x200 5e9-5e8x4 3e9-1e3x100}
      - {series: 'tallyhall_disk_free_bytes{instance="removed"}', values: 5e9-1e7x40 stale}
      - {series: 'tallyhall_disk_free_bytes{instance="filling"}', values: 6e9-1e7x305}
      - {series: 'tallyhall_disk_free_bytes{instance="low"}', values: 9e8x305}
    promql_expr_test:
      - expr: count by (instance, alertname) (max_over_time(ALERTS{alertstate="firing",alertname=~".*Disk.*"}[5h]))
        eval_time: 5h
        exp_samples:
          - {labels: '{instance="filling",alertname="TallyhallDiskFilling"}', value: 1}
          - {labels: '{instance="low",alertname="TallyhallDiskNearlyFull"}', value: 1}

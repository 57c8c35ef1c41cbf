# Run by `promtool test rules`. Samples are a minute apart, which is Prometheus's default.
# alerts_test.go adds a case for each code, and runs them all again with more labels on every target.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: a healthy node raises nothing
    interval: 1m
    input_series:
      - &scraped {series: 'up{job="kestrel"}', values: 1x1000}
      - {series: kestrel_ready, values: 1x20}
      - {series: kestrel_fork, values: 3x20}
      - {series: kestrel_carrying, values: 0x20}
      - {series: kestrel_recovering, values: 0x20}
      - {series: kestrel_head_height, values: 0+60x20}
      - {series: kestrel_checkpoint_height, values: 0+60x20}
      - {series: kestrel_unanchored_blocks, values: 2x20}
      - {series: kestrel_blocks_total, values: 0+60x20}
      - {series: kestrel_missed_blocks_total, values: 0+5x20}
      - {series: 'kestrel_warning{code="no_blocks"}', values: 0x20}
      - {series: 'kestrel_warning{code="no_quorum"}', values: 0x20}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[20m])', eval_time: 20m, exp_samples: []}
  - name: one scrape is enough to warn of a reset before it comes
    interval: 1m
    input_series:
      - {series: 'kestrel_warning{code="deadline_near"}', values: 0 0 1 0 0}
      - {series: kestrel_fork, values: 0 0 0 1 1}
    promql_expr_test:
      - expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})'
        eval_time: 2m
        exp_samples: [{labels: '{alertname="KestrelDeadlineNear"}', value: 1}]
      - expr: *firing
        eval_time: 3m
        exp_samples: [{labels: '{alertname="KestrelReset"}', value: 1}]
  - name: a thin quorum that then fails is one alert throughout
    interval: 1m
    input_series:
      - {series: 'kestrel_warning{code="quorum_at_risk"}', values: 1 1 0 0}
      - {series: 'kestrel_warning{code="no_quorum"}', values: 0 0 1 1}
      - {series: 'kestrel_warning{code="no_blocks"}', values: 0 0 1 1}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples: [{labels: '{alertname="KestrelQuorumAtRisk"}', value: 1}, {labels: '{alertname="KestrelNoBlocks"}', value: 1}]
  - name: a node that is stuck at its start serves only these
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel"}', values: 1x10}
      - {series: 'kestrel_ready{job="kestrel"}', values: 0x10}
      - {series: 'process_start_time_seconds{job="kestrel"}', values: 0x10}
    promql_expr_test:
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="KestrelNotReady"}', value: 1}]
  - name: a node that restarts every 43 s is up and ready at each scrape
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel"}', values: 1x6}
      - {series: 'kestrel_ready{job="kestrel"}', values: 1x6}
      - {series: 'process_start_time_seconds{job="kestrel"}', values: 0 43 86 172 215 258 344}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - expr: *firing
        eval_time: 3m
        exp_samples: [{labels: '{alertname="KestrelRestarting"}', value: 1}]
  - name: a node that restarts every 10 minutes
    interval: 10m
    input_series:
      - *scraped
      - {series: 'process_start_time_seconds{job="kestrel"}', values: 0+600x6 3600x9}
    promql_expr_test:
      - {expr: *firing, eval_time: 40m, exp_samples: []}
      - expr: *firing
        eval_time: 50m
        exp_samples: [{labels: '{alertname="KestrelRestarting"}', value: 1}]
      - {expr: *firing, eval_time: 140m, exp_samples: []}
  - name: an anchor that has lost an old file
    interval: 1m
    input_series:
      - {series: 'kestrel_anchor_log_damaged{job="kestrel-anchor"}', values: 0 1}
    promql_expr_test:
      - expr: *firing
        eval_time: 1m
        exp_samples: [{labels: '{alertname="KestrelAnchorLogDamaged"}', value: 1}]
  - name: an anchor that is down, and then waits with a revoked token
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel-anchor"}', values: 1 0 0 1 1 1}
      - {series: 'kestrel_anchor_ready{job="kestrel-anchor"}', values: 1 stale _ 0 0 1}
      - {series: 'kestrel_anchor_token_revoked{job="kestrel-anchor"}', values: 0 stale _ 0 0 1}
    promql_expr_test:
      - expr: *firing
        eval_time: 100s
        exp_samples: &down [{labels: '{alertname="KestrelAnchorDown"}', value: 1}]
      - {expr: *firing, eval_time: 3m, exp_samples: *down}
      - expr: *firing
        eval_time: 5m
        exp_samples: [{labels: '{alertname="KestrelAnchorTokenRevoked"}', value: 1}]
  - name: one member of three is down, and then all
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel-anchor",instance="a"}', values: 1 1 1 1 1 0 0}
      - {series: 'up{job="kestrel-anchor",instance="b"}', values: 1 0 0 0 0 0 0}
      - {series: 'kestrel_anchor_ready{job="kestrel-anchor",instance="a"}', values: 1 1 1 1 1 stale}
      - {series: 'kestrel_anchor_leader{job="kestrel-anchor",instance="a"}', values: 1 1 1 1 1 stale}
      - {series: 'kestrel_anchor_members{job="kestrel-anchor",instance="a"}', values: 3 3 3 3 3 stale}
      - {series: 'kestrel_anchor_members_voting{job="kestrel-anchor",instance="a"}', values: 3 2 2 2 2 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - expr: *firing
        eval_time: 4m
        exp_samples: [{labels: '{alertname="KestrelAnchorMemberDown"}', value: 1}]
      - {expr: *firing, eval_time: 6m, exp_samples: *down}
  - name: the same, with a label for each pod
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel-anchor",instance="a",namespace="n",pod="a"}', values: 1 1 1 1 1 0 0}
      - {series: 'up{job="kestrel-anchor",instance="b",namespace="n",pod="b"}', values: 1 0 0 0 0 0 0}
      - {series: 'kestrel_anchor_ready{job="kestrel-anchor",instance="a",namespace="n",pod="a"}', values: 1 1 1 1 1 stale}
      - {series: 'kestrel_anchor_leader{job="kestrel-anchor",instance="a",namespace="n",pod="a"}', values: 1 1 1 1 1 stale}
      - {series: 'kestrel_anchor_members{job="kestrel-anchor",instance="a",namespace="n",pod="a"}', values: 3 3 3 3 3 stale}
      - {series: 'kestrel_anchor_members_voting{job="kestrel-anchor",instance="a",namespace="n",pod="a"}', values: 3 2 2 2 2 stale}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - expr: *firing
        eval_time: 4m
        exp_samples: [{labels: '{alertname="KestrelAnchorMemberDown"}', value: 1}]
      - {expr: *firing, eval_time: 6m, exp_samples: *down}
  - name: a lead that moves once raises nothing, and one that keeps moving does
    interval: 1m
    input_series:
      - {series: 'kestrel_anchor_identity{instance="a",own_chain="c"}', values: 1x6}
      - {series: 'kestrel_anchor_identity{instance="b",own_chain="c"}', values: 1x6}
      - {series: 'kestrel_anchor_ready{instance="a"}', values: 1x6}
      - {series: 'kestrel_anchor_leader{instance="a"}', values: 1 0 0 1 0 1 0}
      - {series: 'kestrel_anchor_leader{instance="b"}', values: 0 1 1 0 1 0 1}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - expr: *firing
        eval_time: 6m
        exp_samples: [{labels: '{alertname="KestrelAnchorLeaderUnsteady"}', value: 1}]
  - name: a new key that waits for the launch has lost no record
    interval: 1m
    input_series:
      - {series: kestrel_recovering, values: 1 1 0 1}
      - {series: kestrel_checkpoint_height, values: 0 0 30 90}
    promql_expr_test:
      - {expr: *firing, eval_time: 1m, exp_samples: []}
      - expr: *firing
        eval_time: 3m
        exp_samples: [{labels: '{alertname="KestrelSigningRecordLost"}', value: 1}]
  - name: calls that are refused before any route raise one alert
    interval: 1m
    input_series:
      - {series: 'kestrel_api_refusals_total{instance="a",limit="connections"}', values: 0+600x15}
      - {series: 'kestrel_api_refusals_total{instance="b",limit="waits"}', values: 0+600x15}
      - {series: 'kestrel_api_request_seconds_count{instance="b",route="r",status="429"}', values: 0+600x15}
      - {series: 'kestrel_api_refusals_total{instance="c",limit="connections"}', values: 0+6x15}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="KestrelRefusingClients",alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{instance="a"}', value: 1}, {labels: '{instance="b"}', value: 1}]
  - name: a build that is too old raises an alert at once
    interval: 1m
    input_series: [{series: 'kestrel_too_old{release="v1"}', values: 1 1}]
    promql_expr_test:
      - expr: *firing
        eval_time: 10s
        exp_samples: [{labels: '{alertname="KestrelTooOld"}', value: 1}]
  - name: a change of rules raises an alert only well after its date
    interval: 1m
    input_series: [*scraped, {series: kestrel_anchor_rules_next_timestamp_seconds, values: 0x7 600x10}]
    promql_expr_test:
      - {expr: *firing, eval_time: 7m, exp_samples: []}
      - {expr: *firing, eval_time: 14m, exp_samples: []}
      - expr: *firing
        eval_time: 16m
        exp_samples: [{labels: '{alertname="KestrelRuleChangeHeldUp"}', value: 1}]
  - name: a member's disk that fills within two weeks is told of, and one that will last is not
    interval: 1m
    input_series:
      - *scraped
      - {series: 'kestrel_anchor_disk_free_bytes{instance="small"}', values: 5000000000-300000x900}
      - {series: 'kestrel_anchor_disk_free_bytes{instance="large"}', values: 50000000000-300000x900}
    promql_expr_test:
      - {expr: *firing, eval_time: 11h, exp_samples: []}
      - {expr: *firing, eval_time: 14h, exp_samples: [{labels: '{alertname="KestrelAnchorDiskFilling"}', value: 1}]}
  - name: a validator whose target has left the list is missed, and a follower and a leaver are not
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel",instance="a"}', values: 1 1 1 stale}
      - {series: 'kestrel_identity{job="kestrel",instance="a",own_key="validator"}', values: 1 1 1 stale}
      - {series: 'kestrel_needed{job="kestrel",instance="a",own_key="validator"}', values: 1 1 1 stale}
      - {series: 'kestrel_identity{job="kestrel",instance="b",own_key="follower"}', values: 1 1 1 stale}
      - {series: 'kestrel_needed{job="kestrel",instance="b",own_key="follower"}', values: 0 0 0 stale}
      - {series: 'kestrel_identity{job="kestrel",instance="c",own_key="leaver"}', values: 1 stale}
      - {series: 'kestrel_needed{job="kestrel",instance="c",own_key="leaver"}', values: 1 stale}
      - {series: 'kestrel_identity{job="kestrel",instance="moved",own_key="leaver"}', values: _ 1 1 stale}
      - {series: 'kestrel_needed{job="kestrel",instance="moved",own_key="leaver"}', values: _ 1 0 stale}
      - {series: 'up{job="kestrel",instance="d"}', values: 1x60}
    promql_expr_test:
      - {expr: *firing, eval_time: 3m, exp_samples: []}
      - {expr: *firing, eval_time: 4m, exp_samples: &vanished [{labels: '{alertname="KestrelVanished"}', value: 1}]}
      - {expr: *firing, eval_time: 60m, exp_samples: *vanished}
  - name: a new pod that is slow to load has not vanished, nor has one that is listed and down
    interval: 1m
    input_series:
      - *scraped
      - {series: 'kestrel_identity{job="kestrel",instance="old",own_key="k"}', values: 1 1 stale}
      - {series: 'kestrel_needed{job="kestrel",instance="old",own_key="k"}', values: 1 1 stale}
      - {series: 'up{job="kestrel",instance="new"}', values: _ _ 1 1 1 1 0 0 0}
      - {series: 'kestrel_identity{job="kestrel",instance="new",own_key="k"}', values: _ _ 1 1 1 1 stale}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[5m])', eval_time: 5m, exp_samples: []}
      - {expr: *firing, eval_time: 8m, exp_samples: [{labels: '{alertname="KestrelDown"}', value: 1}]}
  - name: a Prometheus that scrapes neither job says so
    interval: 1m
    input_series: [{series: 'up{job="misnamed"}', values: 1x20}]
    promql_expr_test:
      - {expr: *firing, eval_time: 20m, exp_samples: [{labels: '{alertname="KestrelNotScraped"}', value: 1}]}
  - name: a rolling restart raises nothing, and a validator that stays away one alert from all nodes
    interval: 1m
    input_series:
      - *scraped
      - {series: 'kestrel_concern{instance="a",code="validator_absent",about="k1"}', values: 1x7 stale}
      - {series: 'kestrel_concern{instance="a",code="validator_absent",about="k2"}', values: _x7 1x7 stale}
      - {series: 'kestrel_concern{instance="a",code="validator_absent",about="k3"}', values: _x14 1x15}
      - {series: 'kestrel_concern{instance="b",code="validator_absent",about="k3"}', values: _x14 1x15}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[23m])', eval_time: 23m, exp_samples: []}
      - {expr: *firing, eval_time: 25m, exp_samples: [{labels: '{alertname="KestrelValidatorAbsent"}', value: 1}]}
  - name: the members of one chain vanish, and those of another go on
    interval: 1m
    input_series:
      - {series: 'up{job="kestrel-anchor",instance="a"}', values: 1x5}
      - {series: 'kestrel_anchor_ready{job="kestrel-anchor",instance="a"}', values: 1x5}
      - {series: 'kestrel_anchor_identity{job="kestrel-anchor",instance="a",own_chain="test"}', values: 1x5}
      - {series: 'kestrel_anchor_ready{job="kestrel-anchor",instance="b"}', values: 1 1 1 stale}
      - {series: 'kestrel_anchor_identity{job="kestrel-anchor",instance="b",own_chain="real"}', values: 1 1 1 stale}
      - {series: 'kestrel_anchor_ready{job="kestrel-anchor",instance="c"}', values: 1 0 0 0 0}
      - {series: 'kestrel_anchor_identity{job="kestrel-anchor",instance="c",own_chain="real"}', values: 1x4}
    promql_expr_test:
      - {expr: *firing, eval_time: 2m, exp_samples: []}
      - {expr: *firing, eval_time: 4m, exp_samples: *down}
  - name: a member whose token and clock differ
    interval: 1m
    input_series:
      - *scraped
      - {series: 'kestrel_anchor_tokens_differ{instance="a"}', values: 1x10}
      - {series: 'kestrel_anchor_clocks_differ{instance="a"}', values: 1x10}
    promql_expr_test:
      - {expr: *firing, eval_time: 4m, exp_samples: []}
      - expr: *firing
        eval_time: 10m
        exp_samples: [{labels: '{alertname="KestrelAnchorTokensDiffer"}', value: 1}, {labels: '{alertname="KestrelAnchorClocksDiffer"}', value: 1}]
  - name: a carry that lasts, at a validator that misses most blocks
    interval: 1m
    input_series:
      - *scraped
      - {series: 'kestrel_carrying{instance="a"}', values: 1x15}
      - {series: 'kestrel_blocks_total{instance="a"}', values: 0+60x15}
      - {series: 'kestrel_missed_blocks_total{instance="a"}', values: 0+40x15}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples: [{labels: '{alertname="KestrelCarryStuck"}', value: 1}, {labels: '{alertname="KestrelMissingBlocks"}', value: 1}]

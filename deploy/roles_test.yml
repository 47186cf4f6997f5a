# Each loss begins just after the scrape at 1m, so it must page by 2m.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: the last issuer of one region dies, and one comes back
    interval: 15s
    input_series:
      - {series: 'up{job="blindlot", role="issuer", region="eu", instance="a"}', values: 0x20}
      - {series: 'up{job="blindlot", role="issuer", region="eu", instance="b"}', values: 1x4 0x7 1x7}
      - {series: 'blindlot_ready{job="blindlot", role="issuer", region="eu", instance="b"}', values: 1x4 stale _x7 1x7}
      - {series: 'up{job="blindlot", role="issuer", region="us", instance="c"}', values: 1x20}
      - {series: 'blindlot_ready{job="blindlot", role="issuer", region="us", instance="c"}', values: 1x20}
    promql_expr_test:
      - eval_time: 1m
        expr: &firing 'group by (alertname, role, region) (ALERTS{alertstate="firing", severity="page", alertname=~"RoleDown|RelaysGone"})'
        exp_samples: []
      - eval_time: 1m30s
        expr: *firing
        exp_samples: [{labels: '{alertname="RoleDown", role="issuer", region="eu"}', value: 1}]
      - eval_time: 4m
        expr: *firing
        exp_samples: []

  - name: every gateway is unready for one scrape, and later for good
    interval: 15s
    input_series:
      - {series: 'up{job="blindlot", role="gateway", instance="a"}', values: 1x20}
      - {series: 'blindlot_ready{job="blindlot", role="gateway", instance="a"}', values: 1 1 0 1 1 0x15}
    promql_expr_test:
      - eval_time: 45s
        expr: *firing
        exp_samples: []
      - eval_time: 1m30s
        expr: *firing
        exp_samples: [{labels: '{alertname="RoleDown", role="gateway"}', value: 1}]

  - name: one gateway has no relay, and then none has
    interval: 15s
    input_series:
      - {series: 'blindlot_gateway_relay_links{instance="a"}', values: 0x20}
      - {series: 'blindlot_gateway_relay_links{instance="b"}', values: 3x4 0x15}
    promql_expr_test:
      - eval_time: 1m
        expr: *firing
        exp_samples: []
      - eval_time: 1m30s
        expr: *firing
        exp_samples: [{labels: '{alertname="RelaysGone"}', value: 1}]

  - name: every witness dies
    interval: 15s
    input_series:
      - {series: 'blindlot_log_failing_witnesses{instance="leader"}', values: 0x4 7x15}
      - {series: 'blindlot_log_failing_witnesses{instance="follower"}', values: 0x20}
    promql_expr_test:
      - eval_time: 1m
        expr: &witnesses 'group by (alertname) (ALERTS{alertstate="firing", severity="page", alertname="WitnessesFailing"})'
        exp_samples: []
      - eval_time: 1m30s
        expr: *witnesses
        exp_samples: [{labels: '{alertname="WitnessesFailing"}', value: 1}]

  - name: two witnesses fail, which leaves a quorum
    interval: 15s
    input_series:
      - {series: 'blindlot_log_failing_witnesses', values: 0x4 2x15}
    promql_expr_test:
      - eval_time: 3m
        expr: *witnesses
        exp_samples: []
      - eval_time: 3m30s
        expr: *witnesses
        exp_samples: [{labels: '{alertname="WitnessesFailing"}', value: 1}]

rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a rotation that falls due after an hour and never happens
    interval: 1m
    input_series:
      - {series: 'blindlot_controller_key_overdue_seconds{instance="leader",key="token"}', values: 0x59 0+60x420}
      - {series: 'blindlot_controller_key_overdue_seconds{instance="follower",key="token"}', values: 0x480}
      - {series: 'blindlot_controller_key_overdue_seconds{instance="leader",key="gateway"}', values: 0x480}
    promql_expr_test:
      - {eval_time: 69m, expr: 'ALERTS{alertname=~"Key.*"}', exp_samples: []}
      - eval_time: 72m
        expr: 'count by (alertname, key) (ALERTS{alertname=~"Key.*"})'
        exp_samples: [{labels: '{alertname="KeyRotationStopped",key="token"}', value: 1}]
      - eval_time: 430m
        expr: 'count by (alertname, key) (ALERTS{alertname=~"Key.*",severity="page"})'
        exp_samples: [{labels: '{alertname="KeyRotationLongStopped",key="token"}', value: 1}]

  - name: a gateway that restarts, and an issuer that is gone
    interval: 1m
    input_series:
      - {series: 'blindlot_controller_key_machines_lacking{instance="leader",key="gateway"}', values: 0x15 1x2 0x10}
      - {series: 'blindlot_controller_key_machines_lacking{instance="leader",key="token"}', values: 1x30}
      - {series: 'blindlot_controller_coming_keys_unnamed{instance="leader",key="gateway"}', values: 0x30}
      - {series: 'blindlot_controller_coming_keys_unnamed{instance="leader",key="token"}', values: 0x30}
    promql_expr_test:
      - eval_time: 17m
        expr: 'count by (alertname, key) (ALERTS{alertname=~"Key.*",alertstate="firing"})'
        exp_samples: [{labels: '{alertname="KeysNotStored",key="token"}', value: 1}]

  - name: an identity provider that stops answering
    interval: 1m
    input_series:
      - {series: 'blindlot_issuer_jwks_age_seconds{instance="issuer"}', values: 0+60x70}
    promql_expr_test:
      - {eval_time: 59m, expr: 'ALERTS{alertname="AccountKeysStale"}', exp_samples: []}
      - {eval_time: 62m, expr: 'count(ALERTS{alertname="AccountKeysStale"})', exp_samples: [{labels: '{}', value: 1}]}

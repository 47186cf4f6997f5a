# Unit tests of the alerts on what will expire, for "promtool test rules". Time starts at 0, and a day is 86400.
rule_files: [alerts.yml]
evaluation_interval: 1h
tests:
  - name: certificates of 90 days that nobody renews
    interval: 1h
    input_series:
      - {series: 'blindlot_certificate_expiry_timestamp_seconds{instance="gateway-1"}', values: 7776000x2160}
      # A former leader still reports what it last saw of witness-2, which has renewed since.
      - {series: 'blindlot_peer_certificate_expiry_timestamp_seconds{instance="log-1",peer="witness-1"}', values: 7776000x2160}
      - {series: 'blindlot_peer_certificate_expiry_timestamp_seconds{instance="log-1",peer="witness-2"}', values: 15552000x2160}
      - {series: 'blindlot_peer_certificate_expiry_timestamp_seconds{instance="log-2",peer="witness-2"}', values: 7776000x2160}
      - {series: 'blindlot_authority_expiry_timestamp_seconds{instance="log-1"}', values: 67392000x2160}
    promql_expr_test:
      - {eval_time: 46d, expr: 'ALERTS{alertname=~".*(Certificate|Authority).*"}', exp_samples: []}
      - eval_time: 70d
        expr: 'count by (alertname) (ALERTS{alertname=~".*(Certificate|Authority).*"})'
        exp_samples: [{labels: '{alertname="CertificateExpiring"}', value: 1}, {labels: '{alertname="AuthorityExpiring"}', value: 1}]
      - eval_time: 88d
        expr: 'count by (alertname, severity) (ALERTS{alertname=~".*Certificate.*"})'
        exp_samples:
          - {labels: '{alertname="CertificateExpiring",severity="ticket"}', value: 1}
          - {labels: '{alertname="CertificateAboutToExpire",severity="page"}', value: 1}
          - {labels: '{alertname="WitnessCertificateExpiring",severity="ticket"}', value: 1}

  - name: an approval of 90 days that nobody renews
    interval: 1h
    input_series:
      - {series: 'blindlot_controller_leading{instance="leader"}', values: 1x2160}
      - {series: 'blindlot_controller_leading{instance="follower"}', values: 0x2160}
      - {series: 'blindlot_controller_approval_expiry_timestamp_seconds{instance="leader"}', values: 7776000x2160}
      - {series: 'blindlot_controller_approval_expiry_timestamp_seconds{instance="follower"}', values: 0x2160}
    promql_expr_test:
      - {eval_time: 59d, expr: 'ALERTS{alertname=~"Approval.*"}', exp_samples: []}
      - eval_time: 61d
        expr: 'count by (alertname, instance) (ALERTS{alertname=~"Approval.*"})'
        exp_samples: [{labels: '{alertname="ApprovalExpiring",instance="leader"}', value: 1}]
      - eval_time: 84d
        expr: 'count by (alertname, instance) (ALERTS{alertname=~"Approval.*",severity="page"})'
        exp_samples: [{labels: '{alertname="ApprovalAboutToExpire",instance="leader"}', value: 1}]

  - name: no approval at all
    interval: 1h
    input_series:
      - {series: 'blindlot_controller_leading{instance="leader"}', values: 1x4}
      - {series: 'blindlot_controller_approval_expiry_timestamp_seconds{instance="leader"}', values: 0x4}
    promql_expr_test:
      - eval_time: 3h
        expr: 'count by (alertname, instance) (ALERTS{alertname=~"Approval.*",alertstate="firing"})'
        exp_samples:
          - {labels: '{alertname="ApprovalAboutToExpire",instance="leader"}', value: 1}

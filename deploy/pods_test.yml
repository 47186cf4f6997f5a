rule_files: [alerts.yml, grafana/missing-pods.yml]
evaluation_interval: 1m
tests:
  - name: one pod restarts, and another finds no node for ten minutes
    interval: 1m
    input_series:
      - {series: 'scrape_duration_seconds{job="blindlot", role="log", instance="log-1"}', values: 1 1 stale 1x20}
      - {series: 'scrape_duration_seconds{job="blindlot", role="log", instance="log-2"}', values: 1 1 stale _x9 1x10}
    promql_expr_test:
      - eval_time: 10m
        expr: &firing count by (instance) (ALERTS{alertname="ServerDown", alertstate="firing"})
        exp_samples: [{labels: '{instance="log-2"}', value: 1}]
      - eval_time: 16m
        expr: *firing
        exp_samples: []

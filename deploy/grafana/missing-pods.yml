# A pod that cannot be scheduled, as when its zone is lost, has no address, so Prometheus drops its target and not even "up" says 0.
# This says so for a day after its last scrape, for the alert ServerDown and for the dashboards.
groups:
  - name: blindlot-pods
    rules:
      - record: up
        expr: '0 * last_over_time(scrape_duration_seconds{job="blindlot", role=~"relay|gateway|issuer|ledger|log|witness"}[1d]) unless scrape_duration_seconds{job="blindlot"}'
        labels: {pod: missing}

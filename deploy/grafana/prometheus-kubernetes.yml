# Scrapes one party's pods from inside its cluster, and the operator's machines outside it.
# Prometheus's service account must be allowed to get, list and watch that namespace's pods.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [../alerts.yml, missing-pods.yml]
scrape_configs:
  - job_name: blindlot
    kubernetes_sd_configs:
      - role: pod
        namespaces: {names: [blindlot]}
    relabel_configs:
      - {source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_name, __meta_kubernetes_pod_container_port_name], regex: blindlot;admin, action: keep}
      - {source_labels: [__meta_kubernetes_pod_label_blindlot_machine], target_label: instance}
      - {source_labels: [__meta_kubernetes_pod_label_app_kubernetes_io_component], target_label: role}
  - job_name: blindlot-outside
    file_sd_configs:
      - files: [targets*.json]
    relabel_configs:
      - {source_labels: [role], regex: relay|gateway|issuer|ledger|log|witness, action: drop}
      - {target_label: job, replacement: blindlot}

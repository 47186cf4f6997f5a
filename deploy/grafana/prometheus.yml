# Scrapes one party's machines. targets.jq lists them from the topology.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [../alerts.yml]
scrape_configs:
  - job_name: blindlot
    file_sd_configs:
      - files: [targets*.json]

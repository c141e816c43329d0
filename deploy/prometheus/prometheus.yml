# Scrapes a monitor on this machine. docs/monitor.md says how to reach one on another.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tidelock
    authorization:
      # tidelock pass --metrics-only --for 8760h > tidelock.pass
      credentials_file: tidelock.pass
    static_configs:
      - targets: ["127.0.0.1:7480"]

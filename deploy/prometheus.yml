# Scrapes the servers of fleet.toml.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: draftcell
    scheme: https
    tls_config: { ca_file: tls/ca.pem }
    authorization: { credentials_file: metrics.token } # from `draftcell token metrics prometheus --days 365`
    static_configs:
      - targets: [north.example.net:7402, market.example.net:7402, river.example.net:7402, south.example.net:7402]

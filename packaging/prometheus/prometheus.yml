# An example. `tandem certs` makes the monitor's certificate.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: tandem
    scheme: https
    tls_config:
      ca_file: certs/ca.crt
      cert_file: certs/monitor.crt
      key_file: certs/monitor.key
    static_configs:
      # Each host's `admin` address, as the cluster's config has it.
      - targets: ["h1.example.net:7411", "h2.example.net:7411", "h3.example.net:7411"]

# A bank keeps the first job, and the consortium's operator the second. See docs/how-to/operations.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tenbridge-gateway
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/tenbridge-ca.pem
    static_configs:
      - targets: ["search-0.north.example:8443", "search-1.north.example:8443"]

  - job_name: tenbridge-coordinator
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/tenbridge-ca.pem
    static_configs:
      - targets: ["c0.hub.example:8443", "c1.hub.example:8443", "c2.hub.example:8443"]

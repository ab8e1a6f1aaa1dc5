# Scrapes every node, at the ports of anabranch.toml. The rules expect this job's name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: anabranch
    # The cluster's ca.pem, and a token from `anabranch token create prometheus --monitor`, go beside this file.
    scheme: https
    tls_config: { ca_file: ca.pem }
    authorization: { credentials_file: anabranch.token }
    file_sd_configs:
      - files: [nodes.yml]

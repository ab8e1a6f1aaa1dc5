# Prometheus notices changes to this file by itself.
- labels: { role: host }
  targets: ["store-1:7480", "store-2:7480", "store-3:7480"]
- labels: { role: controller }
  targets: ["store-1:7481", "store-2:7481", "store-3:7481"]
- labels: { role: log-server }
  targets: ["store-1:7482", "store-2:7482", "store-3:7482"]
# - labels: { role: standby }
#   targets: ["store-1:7483"]

# Bug 583: a Kubernetes Service's variables stopped every node

## How it showed

An independent test of deployments set the variables of a Service named `anabranch`, and no role would start.

## Cause

Any unknown variable that begins with `ANABRANCH_` is taken for a typo.

## Fix

The kubelet's patterns are passed over. Other typos are still refused.

## Tests

`a_node_starts_beside_kubernetes_services_that_share_its_name`. It sets the variables itself.

## Cost

None.

# The evening again, and on fewer hosts

## The questions

1. The evening fell behind on 20 hosts, and [their network was the suspect](where-the-time-goes.md#the-evening-on-20-hosts). Can those machines carry its bytes and packets with no store at all?
2. `fenwick-wide.toml` and `fenwick-shapes.toml` have not run on separate machines since hosts gained shards, stand-ins and keepers. Do they pass on 80 hosts, and on how few does the first?
3. Does `fenwick-double.toml` still collapse once the leader is cheaper, and its machine is spared after a zone's loss?

One machine cannot answer these, since its network is free and its cores are shared.

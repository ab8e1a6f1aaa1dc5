# Eighty hosts, as a secure cluster

## The questions

Release 0.1.0 collapsed on 80 machines within ten seconds, with no fault. Clients now have one budget, nodes no longer poll the registry, and an overloaded host keeps its containers. On one machine, twelve hosts with capped links no longer stay collapsed. That leaves what only the full size can show:

1. Does `fenwick-peak` keep up, with 40,000 clients converging on each container and on the leader's machine?
2. Does a secure cluster of that size start at all? It has never been tried, and 43,000 clients need handshakes, tickets and quota.
3. Where do the packets and the CPU go, on machines where each packet is costly?

The collapse did not show with 80 hosts on one machine, so no smaller cluster would answer the first.

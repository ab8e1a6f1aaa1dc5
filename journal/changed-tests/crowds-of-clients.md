# Tests changed with [the start of a crowd of clients](../crowds-of-clients.md)

| test | change |
| --- | --- |
| `a_lag_is_unknown_and_not_zero_while_the_hosts_of_its_source_are_silent` | It passed only if its client had drawn the surviving host as its gateway. Any other client gets its first answer after the takeovers, when the lag really is 0. Its client can now reach only that host. The assertions are the same. |
| `a_client_writes_to_every_host_by_datagram_with_one_ticket_and_none_shows_its_event` | Stricter: one event goes by a connection, where three did. |

# Bug 30: moves restart a takeover's wait for a lost log server

## How it showed

After a power cut from which one log server did not return, each new leader moved every waiting container after 5 s, and again every 80 s. The wait began again each time. This was `redelivery` seed 18501379.

## Cause

The leader moved any takeover that was slow, whatever it waited for, and only its own memory said that this had been tried.

## Fix

A host whose takeover waits for proof of where the log ends reports which of the ledger's members it reaches. The leader leaves that container where it is, for however long. The other hosts take turns as its successor, and it moves only to one that has steadily reached a member which the owner does not. The host's report says all this, so a new leader needs no memory of it.

A related fault showed in the new tests. When the log servers alone lost power and one stayed off, a standby deposed the leader 1.6 s later, just before it would have rolled to the other two. The takeover then had to wait for the third, which now means for an operator. An owner that has lost its quorum is therefore given longer, unless its replacement reaches every member.

## Tests

- `a_takeover_is_given_as_long_as_believe_after_makes_it_wait`
- `a_takeover_that_waits_for_a_lost_log_server_ends_though_the_leader_changes_every_30_s`
- `containers_are_served_again_if_believe_after_is_two_minutes`
- `containers_are_served_again_though_the_leader_changes_every_twenty_seconds`
- `a_container_that_waits_for_a_log_server_stays_until_another_host_reaches_that_server`
- `no_log_is_taken_from_its_owner_when_the_log_servers_lose_power_and_one_stays_off`

On real processes with `--believe-after 90s`, a controller led again after 92 s, and a write that waited then succeeded. Seed 18501379 passes, but other changes have shifted its course, so that proves nothing. The tests in which the leader keeps changing repeat its cause.

## Cost

`HostReport` has a new field. Each waiting container adds one small record to the controller's log every 10 to 80 s. If only one host of many reaches the missing server, its turn may be long in coming. A leader that has lost its quorum while a member is away is replaced about 2.4 s later, or more.

## What failed on the way

Nothing.

## Attempt to break it

An independent review let the missing server return with a link to only the last of six hosts. That host's turn came, and it served the container
(`a_container_that_waits_for_a_log_server_finds_the_one_host_of_six_that_reaches_it`). The wait grows with the number of hosts, as the cost above says, but it ends.

# Tests that trusted a restarted log server

Two tests required a log to go on where [bug 420](../bugs/420-forgetful-server-vouches.md) shows that to be unsafe: the registry and one log server have restarted, and another is silent.
No running node can tell that from a run in which those two acknowledged entries, and the first returned with an old disk. The seeds and time limits are the same.

| test | it required | it now requires |
| --- | --- | --- |
| `a_log_rolls_to_two_of_three_servers_though_the_registry_has_restarted` | a roll to a restarted third server | that this waits, and ends once the dead server is declared lost. If the third was only cut off, the log must still go on unaided |
| `a_takeover_waits_for_other_servers_only_if_the_owner_was_lost_in_an_outage_of_the_registry` | a takeover without a witness once two of three other servers had restarted | that this waits for the third, and then has the entry. That step has no witness in either case, since the owner before it gave no word. The earlier takeover must go on with a witness, as before |

An independent check, by reading, judged both stricter on safety, and **weaker** on availability, as the product now is. Each requires the new wait, and then its end.

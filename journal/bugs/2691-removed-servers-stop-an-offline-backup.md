# Bug 2691: removed log servers stopped an offline backup

An independent test replaced two log servers by the runbook. `backup offline` then refused the folders of all the present ones, since it counted the members of closed ledgers as missing.

A closed ledger that the folders have whole now needs no more of its members. `servers_that_were_only_in_closed_ledgers_need_no_folders` shows it.

What is left: once those ledgers have been truncated, nothing names the removed servers, and their marks make the command ask for a further folder. Giving `--log-servers` one more than there are folders satisfies it.

# Request ids

An independent check froze a client's gateway host, let the client set retention to 1 s through another host and then back to for ever, and woke the
first host. It passed on its copy, and 1,000 acknowledged events were deleted. We had made each call safe to *repeat*, and had taken that for safe to
*delay*. Reading every call with that in mind gave 14 tests, and each one failed: creations, scales, joins, renewals, drains and deletions all undid later work.
[The document](../docs/internals/late-calls.md) says how it works now.

## Options

| option | cost | why not, or why |
| --- | --- | --- |
| A deadline in each call | None | It rests on clocks, and a copy inside the deadline still undoes what came after it. |
| A session for each client, with numbered calls | State for each of 40,000 terminals | The later call often comes from another process, such as the next `anabranch` command. |
| Each thing has a version, and a call names the one that its client read | One read | Two calls that read the same version tie. If the first was given up and lands just before the second, the later wish loses. A retry also cannot tell its own effect from another's, so each conflict after a lost answer is "unknown". |
| The controller issues numbered ids, and keeps outcomes and each subject's highest number | One more log entry for each request, and about 50 bytes for 10 to 20 minutes | **Chosen.** There are no ties, a superseded request is known not to have happened and can simply be made again, and it is one table beside the state, with no tombstones inside it. |

A fresh read already waits for a log entry, so issuing a number costs no more than reading a version would.

## Details that mattered

- **A refusal is an outcome.** "The group has members" was called refused, and a copy then deleted the group once they had left.
- **A refusal supersedes nothing, and a request that changes nothing is never superseded.** Otherwise thousands of workers that each create the same stream, or set the same
  settings, would get through a few in each round.
- **An id has a random part.** Numbers can be guessed, and another client could have had its own refusal remembered under yours.
- **Beginning a transaction takes no id**, since a round trip would be added to each of 18,000 commits a minute. The only harm of a late begin was a silent participant in a shared round,
  and a member's begins are sequential, so it counts them itself.
- **A renewal is kept in its transaction**, so that slow workers do not push administrators' outcomes out of the table.
- **Nodes' flags are in the registry**, where the log cannot order them. A number in the node's record would be lost with the record when the node is removed. So the leader reads the
  record, has the request admitted, and then compares and sets. Pausing it at each of 39 points of a drain undoes nothing.

## A wrong guess

We first let the client's general rule judge these errors: after a lost answer, any refusal is unknown. The test of racing drains then failed without any fault, because a client drops its
connection to a host that it has just drained. The controller's refusal now holds for all copies, so the client reports it as a refusal.

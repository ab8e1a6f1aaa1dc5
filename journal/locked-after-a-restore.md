# A restore locks whatever may have ended since its backup

**The problem.** A backup's files are the same whether or not a name was forgotten, or a token revoked, just after it. Four bugs came from guessing that neither had happened: a later use's replay was skipped ([407](bugs/407-restore-revives-a-forgotten-writer.md), [1043](bugs/1043-use-from-before-the-upgrade.md)), a repeated forget ended a use before its replay ([1042](bugs/1042-forget-ends-a-lost-use.md)), and a revoked token worked again ([640](bugs/640-restore-revives-a-token.md)).
Two rounds of patches compared hashes of a use's first event, and then of its first eight. Each left a case that no hash can tell apart.

**The rule.** The restore refuses to guess. Each name that the backup has is locked, and each token is suspended. Whoever knows more says so: a writer by giving its generation, and an operator by a command or a flag.

| request for a locked name | before it has been opened | after |
| --- | --- | --- |
| Open or forget it without a generation | refused | refused |
| Open it with its generation | allowed | allowed |
| Forget it by its generation | refused | allowed, and the lock ends |
| Forget it with force, or unlock it | allowed | allowed |

## Choices

| question | chosen | rejected, and why |
| --- | --- | --- |
| Does an opening with the generation end the lock? | No. | If it did, Tuesday's till could join Monday's use while Monday is being replayed, and be skipped. |
| May an opened name be forgotten without its generation? | No. | The first proposal allowed it. But a program that forgets its name as it starts would then end a replay that was interrupted. |
| Are names that the backup lacks locked? | No. They have no numbers, so nothing can be skipped, and a lost generation is [refused already](lost-generations.md). | Locking them would refuse every new terminal, for ever. |
| Who refuses? | The container. `GetMarks` says which use its caller means, and a client of 0.3.0 says nothing, which means the current one. | A flag in the reply would be ignored by old clients. |
| Can a client of 0.3.0 resume by generation? | No. It is refused, safely. | In a stream of one segment it sends the same calls with and without a generation. |
| Which container holds the lock? | Each that has the name, though only the primary's counts. | A restore cannot find the primary, since that follows from the name before a client's name is hashed into it. |
| Is force an unlock and then a forget? | No, it is one request. | In between, an opening without a generation would be let in. |
| How do the flags work? | The seeds and the imported tokens are made unlocked. A restore that is run again with a flag lifts the locks by the ordinary calls. | Always lifting afterwards is less code, but clients that wait at the new addresses would get a final refusal in between. |
| Do locks survive a backup? | Yes. | A planned move gives both flags, and would have lifted an earlier restore's locks unasked. |
| When is a token issued? | Only while no administrator's token is good. It lasts a day. | The runbook repeats a restore to get its cut, which must not make administrators. The secret is printed, so it may stay in a log. |
| Does a suspended token get its own refusal? | No. The one message names suspension and its cure. | A denial is one byte before the hello, and a client of 0.3.0 would take a new one for a stranger's protocol. |

**A wrong guess.** Bug 407 rejected this refusal because it would stop every replay on the day of a disaster. That overlooked that the operator can decide beforehand, on the standby.

## Cost

An operator has two decisions to make. A locked name takes about 20 bytes of its container's snapshot, and one small record when it is first opened.
The hashes took eight records and about 110 bytes for every generation and container, restored or not, and a look-up on each named append. They are gone, and those in stored data are read and dropped. Neither cost was timed.

A cluster that 0.3.0 restored has no locks after its upgrade, and loses the hashes. Locking its names then would stop writers that have been running for months.

**Tests.** `restores/locks.rs` has each way of lifting. `restores/generation_model.rs` mixes openings and forgets without a generation into its random histories. The `restore` storm and the audit's `lost-site` follow the runbook in each of its forms.

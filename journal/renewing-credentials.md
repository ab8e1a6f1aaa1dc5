# Replacing tokens and certificates, and the access log

**The problem.** An independent check replaced a token's file, revoked the old token, and saw the writer die. Tokens could not expire, a certificate needed a restart, and deleting a stream left no line in any log.

## A token is more than a password

Reading the file again is easy, and alone it would have broken the promise of no duplicates. A container keeps an anonymous writer's mark under its *token*, so that one token's false timestamps harm no other.
A write that was stored under the old token, and sent again under the new one, finds no mark. Revoking the old token closes its connections, so it causes just those retries.

| option | verdict |
| --- | --- |
| Keep marks by client | 40,000 terminals of one client could hold each other up with false timestamps. It also changes a stored format |
| `token create --replaces ID` | An operator who forgets the flag gets duplicates, or a refusal that surprises them |
| Let each writer settle what is in doubt before it changes token | It cannot, once the old token has been revoked |
| The client names its first token's id | Ids are public, so any token could spoil another's timestamps |
| **The client shows its first token beside the present one** | Chosen. The host checks that both are genuine and of one client, and keeps marks under the first. A ticket carries both ids, in 8 more bytes that other clients do not pay |

The same check refuses another client's token, under which a named writer's replay would be stored again.

## What each reload costs with 40,000 clients

These figures are arithmetic, for 80 hosts.

| event | cost |
| --- | --- |
| Nothing changes | A client that writes reads one small file a second, and an idle one has no timer. A node reads three files every two seconds |
| Every token file is replaced | One new connection for each client, for its ticket: 500 handshakes on each host. Each client makes it at its own next write, and writes by its open connection meanwhile |
| The old token is revoked, or expires | 500 connections close on each host. A terminal's datagrams go on, and it connects again only when it needs to |
| A certificate is renewed | Nothing. Open connections stay |

Polling was chosen over `inotify`, which misses a link that is swapped in a parent folder, as Kubernetes does with secrets. A token that comes from a pipe is never read again, since that could block or take a command's input.

`x509-parser` would have given a certificate's expiry in one line, but brings about ten crates. `yasna` was already built for `rcgen`, and takes ten lines.

Of 43 variants of a token, a key and two certificates, as editors save them, 39 were read rightly. The other four were empty, and were refused.

## The access log

It is written where a call enters the cluster, because only there are the token, the address and the outcome all known. The controller adds a stream's name, which the call lacks.

A line is written on the thread that serves everyone, and anyone can be denied. One budget for all would let a flood hide another caller's denial, so each caller has its own as well.
Successes are outside the budget, or an administrator could hide a deletion behind their own flood. In the test, 20,000 denials take 101 lines for each 10 s, and the counts add up exactly.

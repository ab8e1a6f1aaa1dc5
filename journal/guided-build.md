# A profile-guided build

## The problem

Half of the servers' CPU is user code with [no hot function](flat-profile.md). It runs in short bursts after a sleep, so its size and layout matter more than its instructions do. A compiler that knows which paths are taken can pack those together.

## The gain

Both runs are paired: some hosts and log servers of one cluster ran the guided program. The figures are mean CPU seconds of each process, in user code and then in the kernel.

| | hosts | log servers |
| --- | --- | --- |
| 30 s of `ten-hosts.toml` on a quiet machine, an ordinary release | 5.35; 5.90 | 1.39; 2.20 |
| the same run, guided by a profile of an earlier commit | 4.48; 5.76 | 1.04; 2.26 |
| four such hosts on a busy machine, without link-time optimisation | 6.36; 7.08 | 1.70; 3.06 |
| the same run, guided by a profile of the same commit | 4.86; 7.12 | 1.22; 3.32 |

So a host saves 9% and a log server 8%. Log servers' loads are uneven, since three also hold the controller's log. That profile was trained on cuts of `pipeline.toml` and of the four hosts, so it had seen the shape that it was measured on.
The guided build also has one codegen unit for each crate, whose part was not separated. [Fat link-time optimisation with one unit](gather-time.md) had gained nothing.

## The options

| option | verdict |
| --- | --- |
| Train in every `make build` | It is never stale. But it builds twice, runs clusters, and needs the `llvm-profdata` of rustc's own version |
| **Check the profile in** | Kept. It is 1.7 MB, and `make profile` records it again |

A stale profile costs only speed. LLVM ignores the counts of a function whose name or shape has changed, and compiles it as usual. Two things would have changed every name at once:

- Cargo mixes a crate's features and dependencies into its symbols. `scripts/pgo/rustc-wrapper` replaces that with the crate's name, and a dependency's version.
  It first kept the workspace's version too. So the profile, which was trained on 0.2.0, named none of the functions of 0.3.0's own crates, and nothing said so.
- Symbols also depend on the compiler's release. So the profile is named for one, and any other gets an ordinary build.

The profile that is checked in was trained on `ten-hosts.toml`, `instant.toml` and `balances.toml` at a quarter of their loads, and on plain writes, at 132e393f. The first has a crowd of 5,000 terminals. It covers the client library and the benchmark too. `pipeline.toml` is left out, for measuring.
`fenwick-dense.toml` at an eighth was tried too, on a busy machine, and left out. The counting filled its clients' threads, and it collapsed: 677,000 events were unacknowledged, and stayed so for the 30 s until it was stopped.
A third of the clients' time was then the kernel's search for a free port, since all 12,000 dialled from one address.
**The gain with this profile has not been measured,** on servers or on clients.

The training has no HTTP, S3 or command-line traffic. So nothing is optimised for size merely because it seldom ran. The runs above were made before those two flags were added.

A guided build of the `anabranch` command alone took 25 minutes of CPU on a busy machine, where an ordinary one of the command and the benchmark, without link-time optimisation, took 26.

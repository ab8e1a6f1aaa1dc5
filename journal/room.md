# One rule for room

Three of 100,000 simulated seeds made no progress, all with a nearly full log ([simulator](simulator.md)). The guess was one cause, in the
rule for letting appends in. Tracing every admission, upload and snapshot of those seeds showed two causes, and only one was that.

## An append that barely fits

Seed 29644 let 197 KB into 204 KB of room. The entry was slow to store, so its servers were shunned and the log rolled, every half second.
A roll sends what is unacknowledged again, under a new ledger, and servers store it again. So data needs several times its own size.

There were three rules: the throttle's limit on size, which applied only below half; the carry's step, a sixteenth of its own log; and
`Log::has_room`, which only the simulator called. Now there is `Log::allowance`: data may take a quarter of the fullest member's free room at
a time. The throttle only sets the pace.

The hard part is an append that is over the allowance. A client makes them of up to 256 KB, whatever the log can hold.

| option | why not |
| --- | --- |
| It waits at the host | for ever, if the log is too small. And under a steady throttle, small appends keep the room from ever growing to fit it |
| Everything waits behind it | other logs on the same servers use the room, and the whole container starves |
| The host stores a part | an append names only its first and last sequence numbers, so no mark could say which part |
| Scale appends down in the simulator | it would hide the case, and budgets are the operator's to choose |

So it goes back, as `NoRoom` with the allowance, and the writer, transaction or carry cuts it between events. With the smallest default budget
that happens to nothing under 700 KB, since the throttle has stopped by then. A lone event that is over the allowance is retried until there is room, or its deadline passes.

The reserve, the room kept for snapshots and the rule for moving a large snapshot stay. They are about what frees room, and no rule for data replaces them.

## A transaction that is too large to store in time

To find more of the family, the seeds were drawn for a while with the largest events every time, and with more stages, clients and long storms. One in 3,000 failed,
and the log was not at fault. A stage with a backlog read all of it into one transaction, which a throttled log could not take before it timed out, again and again.
A worker now takes less after two failures in a row. It does not after one, or when a member was replaced, so that an ordinary failover does not slow its catching up.

## Copies that a roll leaves behind

Of 8,000 more such seeds, one ended with no backlog and no room. It looked like the stated limit on snapshots. Listing what pinned each journal file showed the
controller's snapshot twice, under two ledgers: the same cause as the first seed's. Owners now tell servers where each ledger begins, and the dead copies are freed.

## What is left

Then every seed was given the smallest budget, a storm of 40 or 60 s, and two or three busy clients. Two in 1,400 made too little progress, each at a limit that the guarantees state:

- Storage was mostly down or slow through 256 takeovers. Each stores a few bytes in a block of its own, and the reserve was about 250 blocks.
- Snapshots had grown to 132 KB of a 512 KB budget, and a stage was still creeping on when its time ran out.

Ordinary seeds draw all that together a few hundred times less often, so a run of 100,000 can meet one. Neither has been mended.

## A cache smaller than one read

Seeds 43939 and 81676 looked like unfair throttling. The throttle was right: tiering was draining about one entry a second. Each entry that the cache
lacked cost a read of 2 MB, hedged to the other servers, and the cache kept 13 KB of it. Reading ahead only what the cache can keep drains a backlog of 3.6 MB in under 24 simulated
seconds, where before 3.0 MB were left after 150.

## Tried and dropped: sparing terminals

With commits of 400 MB and a budget of 200 MB, a stage's burst engages the throttle, and terminals wait with it. Exempting appends outside transactions while a quarter
of the room was free did not help: their p99 was 271 ms without that and 340 ms with it (one run each, on a busy machine). The journal's files reached 175 MB in both, so the room
seems to fall past a quarter before any truncation comes. The cause was not traced further.

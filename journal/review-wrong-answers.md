# An independent check of the fixes for wrong answers

The check wrote none of [those fixes](wrong-answers.md). It used real processes on one overloaded machine. No one else has checked its own three fixes.

## Found and fixed

| fault | fix |
| --- | --- |
| Two runs of `write --writer w --resume` overlapped, with different files. Both exited with 0, and the stream held `a1 a2 a3 b4`. The second had replaced the first's digest unseen. | A run compares any digest that has appeared since it began. A digest also binds before any of its events is stored. Refusing every overlap was simpler, but runs with the same file used to succeed together. |
| With explicit numbers, one line that filled a gap switched the comparison off. Three changed lines were skipped with a warning, and without one at the next run. | It is refused like any inserted line. An input that has only the missing lines still fills a gap. |
| UTF-16 without a mark, UTF-32, Latin-1 and lines that end in CR alone were stored garbled. Input that began with ASCII went around the decoder. | The streaming decoder of `encoding_rs` reads all text, and holds back no short line. Each of those forms is refused by name. The price is that lines which are not UTF-8 need `--zero`. |

After the first fix, three runs were started together 40 times, with 5 to 90,000 lines. With different files, exactly one succeeded each time, and the stream was its file. With the same file, all succeeded.

## Found and left

- `--resume` with an input that begins at a later number than the earlier one skips changed lines, warns, and exits with 0. So it does for events of another interface or of the last release.
  `a_named_writer_that_is_killed_and_run_again_stores_each_line_once` requires such a run to succeed, and a comparison would need a hash for each event.
- From reading alone: a run without `--resume` replaces the digest of one that has stored nothing yet. If it then stores first, the other skips its own lines.
  Both have since been fixed: such runs are refused, unless they have `--unchecked`. Searching the stream for the skipped lines was considered, but events do not carry their numbers, so an input that is off by one line would have passed.
- With etcd full and the only controller restarted, `status` and `node wait` say only that they lost a connection, and the page that the leader does not answer. The `/readyz` of the controller and of a host name the cause. (Since mended: all three now ask the registry.)
- Two seconds after the registry was frozen, `node wait --wait 5s` failed without a cause. Later it named it.
- Two seconds after storage was frozen in an idle cluster, `node wait` said "whole". Fifteen seconds later it named the storage.
- `cannot_read` and `cannot_delete` are shown for a while after their cause has gone.

## What held

| subject | trial | result |
| --- | --- | --- |
| Named writers | Eight names sent gaps, late numbers, changed keys and twin requests to three hosts, with 258 runs of the command, 22 scales, 11 kills and 11 pauses | All 14,278 events were stored once. No count claimed too many, and those of lone first tries were exact |
| `--resume` | 600,000 lines, killed 14 times, some runs in pairs, with scales and killed hosts | Each line was stored once and in order. A changed file was refused after each kill |
| Shares | 14 rounds of 1 to 5 shares, stopped midway, across scales, by the command and HTTP | All 3,600 events came once and in order. Partial, overlapping and foreign positions were refused |
| Empty events | Plain, atomic, named and over HTTP | Each was stored |
| S3 | A mock that checks no digest damaged 11 puts and gave 221 errors, and the host was killed | All 10,000 events were read from a cold cache |
| Missing and archived objects | Reads, a restore, and retention over archived objects | Errors named the object, and retention deleted all of them |
| A stray etcd member | With restarts, and a lost quorum | It got no write, and was named |
| Health | Storage, the registry and two log servers, each frozen and killed; two hosts killed; a full etcd; S3's 403 and 404 | The cause was named, but for the cases above, and the cluster became whole unaided |
| An upgrade by `up` | Five folders of the last release, each killed four times at random | Events, an open transaction, a named writer and a position were whole. The old program then refused the folder |
| Copied folders | A stopped and a running folder, beside the original, and the latter in its place | Each had the right events |
| A copy on the original's bucket | An older copy of all disks took the stopped original's place | Its host refused to serve, no object changed, and the original then read every event |
| A worker's `start` | In Python, after a scale and a restart of the controller | Another start, or one share's position, was refused. The same start and the head went on with a warning |
| Python and HTTP under one name | Each filled the other's gap, and repeated one of its numbers | Each event was stored once |

## Not reached

The Rust client by itself, secure clusters, the page in a browser, and a real S3.
The mutant `resume-ignores-other-runs` has not been run.
The check missed that the refusal of partial positions had broken `anabranch salvage`, which that command's older tests showed.

## Changed tests

Each test function and helper of 9ec11a6 was compared with its namesake at fc8aab1c, apart from renamed words. The verdicts end the files in [changed-tests](changed-tests).
The mutants `stored-formats-unchecked` and `ticket-of-a-revoked-token` had been dropped without a record. They are back, and fit the tree, but have not been run.

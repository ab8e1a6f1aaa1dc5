# Suspicions about the HTTP API and the command

An independent review of the interfaces ran what it reported. It left no list of suspicions, but these points about the command were only mentioned or only read. It had none about the HTTP API.

| suspicion | outcome |
| --- | --- |
| `read --position-file` might note a position past events that a closed pipe or a full disk did not take | It cannot. The position is noted only after a batch has been written and flushed, and a failure to print ends the command first. `a_noted_position_does_not_pass_events_that_could_not_be_printed`, in `cargo test -p anabranch-cli --test cli commands::`, shows both cases. A batch that was partly printed is printed again. What a pipe has taken counts as printed, whether or not the program at its other end reads it. |
| With a full stderr, a failing command aborts with 134 | True, and fixed with [bug 17](bugs/17-refused-after-taking-effect.md). |

# The restore storm's scribbler may meet an earlier use of its name

| test | change | reason |
| --- | --- | --- |
| The `restore` storm, in `Clerk::scribble` | If its write is refused since the backup has an earlier use of the name, it goes on to forget the name. That failed the storm | Both branches write number 1 of `temp` with a random key each time, though a number must always mean the same event (docs/http.md). Since [bug 407](../bugs/407-restore-revives-a-forgotten-writer.md), that is refused after a restore, where it was skipped |

Any other refusal of the scribbler still fails the storm, as does this refusal of any other clerk. No seed, draw or limit has changed.

The scribbler could not tell whether this refusal was deserved, so only a unit test showed [bug 1050](../bugs/1050-unused-number-refused-after-a-restore.md).

## An independent review

By reading, the storm is **weaker**. The old one was wrong at seed 20, but right at seed 13, where it found bug 1050. The exception excuses both, so undoing that bug's fix would no longer fail at the scribbler.
It also excuses the refusal at a site that was never restored, in a stream that was made since the restore, and just after the name was forgotten.

## Put back

Each note now names its generation, and the notes are read from each restored site before anything is written there. The refusal is accepted only if that stream was restored with a note of that generation, under another key. It is then required too.
`restore` and `offline` pass. The refusal comes at about one seed in 50, so only a soak must reach it. They were not run with bug 1050's fix undone.

An independent review, by reading, found that **stricter**.

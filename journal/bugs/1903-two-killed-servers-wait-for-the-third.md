# Bug 1903: after two log servers of three are killed, one's return is not enough

This bug is **fixed**. `without_a_quorum_appends_wait_and_then_resume_unaided` showed it on real processes, and release 0.3.0 passed that test.

## Cause

A keeper that had restarted never counted, since its disk might be old. With one more away, no majority had kept running, so the set could not change.

## Fix

Most restarts are of the process alone, and the machine's memory outlasts those. Before each answer a keeper notes its last frame in a file under `/dev/shm`. A start that finds that frame on its disk has forgotten nothing, and stands for the boot that the set names.
A disk that is old, empty or damaged lacks the frame, and a reboot clears the note. Both count as restarts, as before. The test is `keepers_whose_processes_have_restarted_count_unless_their_disks_have_gone_back`.

| rejected | why |
| --- | --- |
| The kernel's boot id, and the files' times or inodes | A file system's snapshot restores them without a reboot. |
| The server's mark in the registry | A machine's snapshot takes it back too, with its member of etcd. |

## Cost

One write to memory for each of a keeper's syncs, and a file of one page for each data folder. The next start on that machine removes those whose folders are gone.
A snapshot of a virtual machine's memory revives the note, as it revives running processes. No rule here survives that for more than a minority.

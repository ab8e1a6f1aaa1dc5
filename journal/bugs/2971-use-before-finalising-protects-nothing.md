# Bug 2971: use of a topic before finalising protects nothing

It is open. An independent test found it, on real processes. [Its script](../../testing/known-bugs/settings/2971-commits-before-finalising-need-no-force.py) is expected to fail.

**How it shows.** Until a Kafka consumer has used a topic after the upgrade from 0.4.0 was finalised, it is compacted at once, and deleted without force, as under 0.4.0. Run each group once after finalising.

**Cause,** by reading. A topic's use is noted only at level 4, and the migration gives every topic none.

**A fix to try.** Take 0.4.0's topics as used.

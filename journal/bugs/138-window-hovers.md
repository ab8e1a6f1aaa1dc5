# Bug 138: after a log's round trip grew, transactions could stay near the narrowest window

Nothing was lost. Transactions went at as little as half of their rate.

## How it showed

`transactions_are_not_held_to_one_least_window_for_each_round_trip_to_a_distant_log` usually takes 6 s, and allows 10 s. It passed at its own seed, but failed at 5 of the first 144, so any change to the simulator's draws could fail it.

## Cause

An entry is late if it takes over twice the log's best time, and that time rises only when an entry is late at the narrowest window. But the window grew as soon as one entry was on time.
In a trace, round trips took 23 to 37 ms and the best time stopped at 14 ms. About half of the entries were then late, so the window wandered between 16 and 43 KB, of 256, for over a hundred round trips.

## Fix

Once the best time has been raised, the window stays at its narrowest until eight entries in a row have been on time (`container/window.rs`). At the same 144 seeds the test then takes 6.2 to 7.2 s. The test itself is unchanged.

## Test

`it_opens_fully_after_the_round_trip_has_become_long_and_uneven`, beside the code, fails without the fix.

## Cost

After an entry is late at the narrowest window, growth waits for eight round trips. Logs that share a busy disk settle on a slightly longer best time, since it must cover eight entries and not one. That was not measured on real disks.

## What failed on the way

Shrinking only after two late entries in a row just moved the point where the window hovers: 4 of 144 seeds failed. Waiting for four entries left one seed at 9 s.

## Attempt to break it

An independent review saw the test fail without the fix. It also ran the window alone, with one entry in 4 to 20 very late, in turn or at random. Its mean size was at most 13% less than without the fix, at one in six at random.
By reading, a window that has been late at its narrowest stays there for as long as no nine entries in a row are on time. That costs speed, and stops nothing.

# Bug 2637: after an accepted loss, a new record got an old one's offset

A second independent test found [bug 2636](2636-accepted-loss-moves-offsets.md), and required that sound records keep their offsets exactly.
`native_records_behind_a_loss_keep_the_offsets_that_a_listener_has_given` shows that.

# Bug 2971: a group that had committed only under 0.4.0 did not guard its topic

An independent test upgraded a cluster whose group was stopped, and then deleted the group's topic without force. The controller was told of a commit only as it happened, and only after finalising.

A coordinator now reports the topics of the offsets that it has loaded, as soon as the upgrade is finalised. That costs one look-up for each of a shard's topics at each load. A shard that is not loaded yet guards nothing, for about ten seconds after its host starts.
`an_offset_of_which_the_controller_was_not_told_guards_its_topic_once_its_shard_is_loaded` shows it.

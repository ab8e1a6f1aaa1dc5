# Joining positions after a move

`shares_positions_can_be_joined_after_a_move_though_only_one_was_saved_again` was expected to fail. It called `Position::join`, which has no cluster to ask, and so would have had to accept unrelated clusters too.
It now joins through the client, and demands the same events. It also demands that a position beyond the backup be refused.

An independent review, by reading, found it stricter.

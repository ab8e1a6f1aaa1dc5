# Bug 2902: `txn give-up` destroyed events that lay in sound objects

An independent test found it, on real processes. It lost committed events, after an operator's step.

**How it showed.** A piece lay in eight objects, of which the first was lost. `status` named that one. After `txn give-up` the whole piece was gone, and the seven sound objects were deleted.

**Cause.** The loss marker stood for everything from the first unreadable byte to the piece's end.

**Fix.** The holder says where the unreadable extent ends. The marker stands for that, and for the unreadable extents that follow it at once, and the pull then goes on. Damage further on needs the operator's word again. It adds a variant to the protocol, so both hosts must have the fix.

**Test.** `only_the_events_of_a_pieces_damaged_objects_are_given_up`.

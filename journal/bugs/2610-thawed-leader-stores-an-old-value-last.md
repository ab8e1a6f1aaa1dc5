# Bug 2610: a thawed leader stored an old value last

An independent test found it. A producer that was not idempotent timed out at a frozen or cut-off leader, and had versions 2 to 4 of a key stored by the next. The old leader then stored version 2 behind them.

**Cause.** A batch that another leader had overtaken was judged again, and one without a producer id always passes.

**Fix.** Such a batch is dropped, and its connection closed, if another leader's batch is counted after it has waited for half a second. A stall counts as waiting. It costs a live producer a retry when a leader moves slowly. See [kafka-late-requests](../kafka-late-requests.md).

**Test.** `a_batch_without_a_producer_id_is_not_stored_behind_what_another_leader_has_stored_since`

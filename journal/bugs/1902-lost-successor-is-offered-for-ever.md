# Bug 1902: a set of keepers that is lost before it begins is offered for ever

This bug is **fixed**. It was found by reading.

## Cause

A successor that has been chosen cannot be taken back, and it was published only once most of its members had the records. If they all died first, the old set stayed sealed, and nothing acted on declarations about servers outside the published set.

## Fix

A successor is also published once all its members have been declared lost. The usual new founding follows, from the registry's copies of the records. The test is `a_successor_that_is_lost_before_it_has_the_records_is_replaced_once_it_is_declared_lost`.

# The status after a power cut

`lose_a_machine`, in `cli/tests/operators/lost_machine.rs`, asked for the status once, as soon as a controller's log named `declare-lost`. On a machine with a load of about 250 it failed, since the restarted host had not yet heard from any controller.

It now asks again while the host gives that one answer. Any other answer still fails at once, and the status must still name the step. No promise says how soon a host starts.

An independent review, by reading, found it **weaker** in time alone. The status had to name the step within 2 s of the controller's log, and now has 120 s. What it must say is the same.

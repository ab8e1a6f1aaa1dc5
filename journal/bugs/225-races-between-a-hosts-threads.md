# Bugs 225 to 229: races between a host's threads

An independent check found these by reading, after hosts had been given [several threads](../host-threads.md). None was seen in a run, and none can happen on one thread. All are fixed.

| bug | what could happen | fix | test |
| --- | --- | --- | --- |
| 225 | `Container::accept` woke the puller before it applied the orders. The puller could find no merge and go back to sleep. The controller's questions wake no one, so the commit stayed unreadable until the container's next order. | It is woken afterwards. | `a_puller_that_runs_as_soon_as_it_is_woken_finds_the_merge` |
| 226 | `Host::host_report` kept the `continuity` channel borrowed while it waited for each container's lock. Tiering and collection borrow the channel under that lock, and queue behind a waiting writer. With a leader's word arriving on a third thread, the host deadlocked. | The value is copied first. | none |
| 227 | On a full log, an upload could look while another was halfway through logging their maker, and put its object before the maker was durable. After a crash, the next owner would take that object for another cluster's. | It looks under the container's lock. | none |
| 228 | An object was recorded under one lock, and taken off the unrecorded list under the next. If the thread stalled between them, the collector could delete an object that the new manifest named. | One lock covers both. | none |
| 229 | Tokio gives a task no budget on a thread that has only entered the runtime. So on a helper, TLS records counted against nothing, and a connection was polled for as long as its bytes kept coming. | Each poll runs in `block_on`. | `a_task_that_is_always_ready_has_to_yield_on_a_helper_too` |

The three without a test need a thread to be stopped between two statements.

Two smaller races were fixed with them. A reader could miss the end of a takeover, and wait for one more `rpc_timeout`. The forwarder could keep one leader's epoch with another's address.

## What is left

- An append that comes between `set_tenant` and `empty_takeover_buffer` overtakes those in the buffer. One that comes just before can miss both the container and the buffer, and be turned away. Either costs a retry.

A takeover's watchdog could also still be running on another thread, and report a container that serves as out of reach. That is now ignored. The helper threads of bug 229, and its test, have given way to [shards](../shards.md).

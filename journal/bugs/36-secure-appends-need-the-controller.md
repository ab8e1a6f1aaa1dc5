# Bug 36: with security, appends do not go on without the controller

This bug is **open**. No fix has been tried yet.

## How it showed

With every controller down, terminals that turned to a host which had not met their segment before were not acknowledged until a controller was back.

## Cause

To check rights, a host asks the controller which stream a segment is in, and keeps the answer only in memory.

## Fix

To try: put the stream's name in the order that creates a segment, and have a host ask the segment's container.

## Tests

Expected to fail: `appends_go_on_without_a_controller_at_hosts_that_have_not_yet_been_asked_about_the_stream` in `cargo test -p anabranch-sim --test containers`, and `with_security_appends_go_on_through_another_host_without_the_controller` in `cargo test -p anabranch-cli --test hostile -- --test-threads 1`.

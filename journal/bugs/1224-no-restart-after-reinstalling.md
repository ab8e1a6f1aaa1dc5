# Bug 1224: a node could not restart itself once its program was reinstalled

## How it showed

An independent test of the log installed the program again, and restarted the registry and the log servers. Every host and controller exited.

## Cause

A node ran the path that the kernel gave for its program, which then ends in ` (deleted)`.

## Fix

It runs `/proc/self/exe`, and takes its name back. Running the new file would upgrade the node out of turn.

## Tests

`a_node_restarts_as_the_program_that_it_was_though_its_file_has_been_installed_again`.

## Cost

None.

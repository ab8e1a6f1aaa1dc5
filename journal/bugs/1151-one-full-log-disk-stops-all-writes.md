# Bug 1151: one nearly full log disk stops all writes

An independent test of the log found it in release 0.2.0, on real processes.

## How it showed

One of three log servers had room for only two journal files. After 32 MB all writes stopped for good, and resumed only when that server was killed.

## Cause

Half of two files is reserve, so events stopped just short of the first file's end. Only a finished file is freed, and an owner goes at the pace of its fullest server.

## Fix

A server that cannot allocate a file stops, with a clear message, if events could never finish one of those that it has. Owners then go on without it, and `status` shows it as down.

Allocating eight files at every start was considered. Each idle server would then take 256 MB, and one that works well with fewer on a full disk could not restart.

## Test

`a_server_stops_if_its_disk_is_too_full_for_a_file_ever_to_be_finished` failed before.

## Cost

By reading, one comparison when a file cannot be allocated. The server's copies cannot be read until an operator clears its disk and starts it. Among three servers, one more failure then stops writes.

## What is left

A full disk with three files or more is still a smaller budget, which slows its logs unless there is a spare server. By reading, an event of over half of that room waits until the disk is cleared.

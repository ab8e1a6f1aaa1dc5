# Bug 1222: a quota of connections locked administrators out

## How it showed

An independent test of the operator's tools ran `client quota connections=0`. No token could then undo it.

## Cause

The quota bound every client, and changing it takes a connection.

## Fix

It does not bind an administrator of `*`, who could raise it anyway. A node's limit for all clients together still does.

## Tests

`no_quota_keeps_an_administrator_from_changing_it_back`, with every quota at zero.

## Cost

None.

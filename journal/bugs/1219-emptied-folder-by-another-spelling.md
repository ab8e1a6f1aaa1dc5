# Bug 1219: another spelling got past the guard of an emptied folder

## How it showed

An independent test of the operator's tools emptied a folder of backups, and began afresh there through a path with `..`. A link did the same.

## Cause

The cluster remembered the path as it was spelt.

## Fix

It remembers and checks the resolved path too. That alone would not do, since a link within a mount vanishes with it.

## Tests

`an_emptied_folder_is_known_by_any_spelling`.

## Cost

A folder that is reached through a link takes two of the places in which the cluster remembers folders.

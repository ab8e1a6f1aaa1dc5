# Bug 1364: `write --resume --atomic` stored its input again

## How it showed

An independent check of the promises ran it twice. Both runs succeeded, and the line was stored twice. `read --latest --share 0/1` printed every event.

## Cause

Clap stops requiring a flag, here `--writer`, if that conflicts with one that is given.

## Fix

A flag conflicts with whatever conflicts with the flag that it needs. The test tries every pair of every command's flags, and found six such pairs.

## Test

`no_flag_waives_what_another_needs`.

## Cost

Commands with such a pair are refused.

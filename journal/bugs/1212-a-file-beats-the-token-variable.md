# Bug 1212: a token's file beat `ANABRANCH_TOKEN`

## How it showed

An independent test of the operator's tools put a write-only token in `ANABRANCH_TOKEN`, beside a settings file with an administrator's `token-file`. The command acted as the administrator, and stored a replay twice, since writers' names belong to a client. An exported `ANABRANCH_TOKEN_FILE` did the same.

## Cause

The two ways to give a token were ranked as separate settings, and a file then won.

## Fix

`ANABRANCH_TOKEN` overrides a settings file's `token-file`. The two variables have the same rank, so every client refuses them if they give different tokens. A flag overrides both.

## Tests

`a_token_in_the_environment_is_never_passed_over_for_one_in_a_file_unless_a_flag_says_so`.

## Cost

A program that has a stale `ANABRANCH_TOKEN` beside its `ANABRANCH_TOKEN_FILE` must unset it.

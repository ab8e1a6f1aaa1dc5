# Fuzzing the parsers of users' text

After [one time killed a host](bugs/580-a-time-kills-a-host.md), every `FromStr`, `parse` and flag's parser in the product was held against the fuzz targets. Two targets were added.

| text | target |
| --- | --- |
| times and durations | `times` |
| files' encodings and lines, shares of keys | `texts` |
| positions and cuts | `values`, `client-calls` |
| HTTP's paths, queries and bodies | `http`, `table-requests` |
| names, addresses, ids, generations, tokens, locations, events as JSON | `names` (new) |
| every argument of every command, the settings file, keyed lines | `settings` (new) |

`settings` takes its arguments from the command's own definition, so a new flag needs no work. It leaves out `--certs`, whose parser opens a folder. PEM is parsed by rustls, and has no target here.

`make fuzz FUZZ_SECONDS=20` passed for all 21 targets, and found nothing. The machine was busy, so that is shallow: `names` had 17,727 runs and `settings` 2,443, but those that start a cluster had few, and `http` had 5.
The new targets also passed 500,000 and 30,000 further seeds without guidance.

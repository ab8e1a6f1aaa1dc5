# Running every mutant for the second release

The whole set had not been run since 9ec11a6, and had grown from 309 to 555. It was run twice: once to find the survivors,
and again on the frozen code. No survivor showed a bug in the product. No mutant was removed, and no older test changed.

| commit | mutants | caught | survived | did not compile | stopped without a catch | not run |
| --- | --- | --- | --- | --- | --- | --- |
| 9bc8c6d6 | 555 | 538 | 13 | 3 | 1 | 0 |
| 0203c786, with those 17 mended | 570 | 570 | 0 | 0 | 0 | 0 |
| f0b06e6f, only those added since | 3 | 3 | 0 | 0 | 0 | 0 |

## What was mended

Where a reason says "probably", it comes from reading the code, and was not tried.

| mutant | why it was not caught | what catches it now |
| --- | --- | --- |
| `own-epoch-outlasts-a-break` | It named tests that do not depend on the rule. | The older `a_leader_that_reaches_a_copys_registry_does_not_hide_the_break`. |
| `released-detour-loses-its-keys` | No recorded replay of the release ends in a state that shows those keys. | A new test decodes both of the release's records. |
| `tokens-share-stamps` | The rule had moved, and the edit had come to match a line that only serves the access log. | Its old test, with the edit in the rule's new place. |
| `whole-reserve-for-administrators` | The rule is enforced twice: a call now also waits for room before it is applied. | Its old test. The mutant removes both safeguards. |
| `no-witnesses-of-storage` | Probably the probes that the first hosts make anyway were witness enough. | A new test sends the doubts itself, and counts the requests. |
| `link-checks-in-step` | Its test judges only the latency after a choke. | A new test counts the dials that each of 40 hosts gets in a second. |
| `cut-off-gateway-blames-owners`, `cut-off-owner-holds-a-first-append` | Probably the clients' watches now get them away first. | Two new tests call the host directly. The owner answers after 1.2 s, and after 1.95 s with the mutant. |
| `silent-owner-dialled`, `unlisted-home-kept`, `routes-watched-only-by-datagram` | Probably a client has other ways out of the same trouble. | Three new tests against stubs, in `transport/tests.rs`. |
| `throttling-not-noticed` | Probably the host's word of backpressure stops the detour too. | A new unit test. |
| `round-trip-ignored` | Probably the budget alone now prevents the collapse. | An older unit test. |
| `waiting-request-forgotten` | Four minutes of its storm's seeds, on one core, did not catch it. | The older `a_creation_or_scale_that_waits_until_its_id_is_forgotten_is_not_made_again`. |
| `merge-skipped`, `merge-applied-twice` | They no longer compiled. The check of fit looks only at the text. | The first seed of their storm. |
| `bypass-before-its-object` | It no longer compiled, and then 150 s of its storm's seeds did not catch it. | The older `held_events_are_stored_once_whenever_the_power_fails`. |

The five mutants of the client are now caught by tests of the rule itself. Those do not show that a cluster still needs the rule.

`marks-not-restored-at-takeover` was given the host's unit tests before it was run, so its storm was not tried. The mutants
that named the controller's whole suite now name a smaller check, since that suite takes over eight minutes on one core.

## How the run differed from `make mutants`

Building is nearly all the cost. Five mutants of unit tests took `make mutants` 23 CPU-minutes, with only the dependencies built
beforehand. So a script put every mutant into one scratch copy, each behind a switch of its own: the function's body was there
twice, and an environment variable chose at most one mutant for a run. That copy took about ten minutes to build on seven
cores, and 565 of the second run's mutants took ten more. The script was not kept, since it needs a special case for 17 mutants.

- Those 17 change a constant, or a function that returns an opaque type. Their switches were put at the expressions. They were also
  compiled as they are written.
- Two change a type, and were planted by `make mutants`. So were five others, for comparison, and the same tests caught them.
- A run ended at its first failed test. That test, or that seed, was then run with no mutant, and had to pass. The rest of its
  check was not run with no mutant.
- The second run tried the first run's test or seed first.
- The storms ran in the dev profile. 32 mutants need a storm, and the highest seed that one needed was 424.

`make mutants` itself now reports a mutant that does not compile, hangs, or has a check that fails by itself, and goes on.

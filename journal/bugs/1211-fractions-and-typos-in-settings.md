# Bug 1211: a size of `0.5` was zero, and HTTP dropped a mistyped `react_s`

## How it showed

Found by looking for [bug 1210](1210-false-is-a-limit-of-zero.md) in the other interfaces. `--retain-bytes 0.5`, with its unit left out, was a limit of no bytes. HTTP already refused booleans, fractions and strings in place of whole numbers, but not an unknown field within `autoscale`.

## Cause

The parser of sizes rounds down. `Autoscale` is the model's type, which lacked the rule that HTTP's own types have.

## Fix

A fraction needs a unit, and quotas use the same parser. A later test found that `0.5B` was still zero, so that unit must be larger than a byte, and nothing is rounded down to zero. `Autoscale` refuses unknown fields.

## Tests

`a_fraction_needs_a_unit` and `no_setting_is_taken_from_a_value_of_another_type_or_dropped_for_a_typo`.

## Cost

None.

# Tests changed with the rule for [copies of a batch](../bugs/1801-copy-that-is-seldom-written-from.md)

| test | change |
| --- | --- |
| `test_copies.py`, the form that ends with `valid(list(batch))` | It reads a copy after its loop, which the rule forbids. It moved from `IN_THE_LOOP` to `CAREFUL`, so it runs only with `explicit_finish`. |

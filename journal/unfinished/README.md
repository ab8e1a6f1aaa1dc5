# Fixes that are not finished

Each patch here is an attempt at some of the [known issues](../../docs/known-issues.md) that has not passed `make test`. None is part of the product.
Apply one with `git am -3`, finish it, and delete it. Check what its journal files claim, since some were written before their tests had run.

`shared-pools.patch` is for bugs 636 to 639, whose tests are in `make test` and expected to fail.

# The check of release 0.2.0

This check is under way. [The check of release 0.1.0](promises-checked.md) is the last that is complete.

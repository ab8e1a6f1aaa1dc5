# Bug 408: skipping a release left a folder that no release could run

## How it showed

An independent test of the operator's tools gave a folder of 0.1.0 to the example of a next release. That took the cluster over, and then could not read its logs. The earlier releases refused it too.

## Cause

The steps for making a release dropped the logs' rules for 0.1.0, but left in the command that takes such a cluster over.

## Fix

Stored formats keep their rules for every release, and so does the example. The command also builds both logs' migrations before its one write, and refuses if either is missing.

Keeping the rules was not enough by itself. The example led 0.1.0's rules past 0.2.0's, which worked only until a format changed, and then stranded the folder again.

## Tests

`up_upgrades_its_own_folder_once_and_says_so` fails in any release that cannot read 0.1.0's folder. The refusal has no test in `make test`, since it takes a build without the rules.

## Cost

None.

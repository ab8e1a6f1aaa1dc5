# Bug 48: any local account could read every event, and the master keys

## How it showed

In a secure cluster that was started with the usual umask, the journals and the objects could be read by all. An event and a master key were found in them.

## Cause

No mode was given for any folder or file, in the code or in the systemd unit.

## Fix

Every node, and `anabranch up`, sets its umask to 077 before it does anything else. That one rule also covers the files that libraries make, such as objects in a folder and the embedded registry's file.
The unit has `StateDirectoryMode=0700` and `UMask=0077`.

## Tests

`cargo test -p anabranch-cli --test cli hostile::files::` runs `no_other_account_can_read_a_secure_clusters_events_or_its_master_keys` and `no_file_that_a_node_makes_is_open_to_other_accounts_even_in_a_shared_folder`.

## Cost

Hosts that share a folder as their long-term storage must run under one user id. A backup must run as that user, or as root.

## What failed on the way

Nothing. A folder that an operator has made keeps its mode, but what the node puts in it is private.

## Attempt to break it

An independent review ran `anabranch up` with a umask of 022, and found no folder, file or log of it open to others. The keys from `certs` have mode 600.
By reading: a position file follows the user's umask, and holds neither an event nor a secret.

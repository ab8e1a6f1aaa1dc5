# Bug 79: a host of another secure cluster stops a client's writers

This bug is open.

## How it showed

An independent check ran `anabranch-audit scenarios stranger --security on --seed 8108`. For ten seconds, the address of a host belonged to a host of another cluster with the same certificate authority.
Writers that had no deadline stopped with `access denied: the token is unknown, or has been revoked`, though their token was good. 1,197 writes were refused.
[The guarantees](../../docs/guarantees.md) say that a client treats such a host as unreachable. No event was lost or repeated, none that was refused was stored, and new writers worked once the right host was back.

## Cause

A host checks a caller's token before it reads which cluster the caller wants (`Server::admit`), and its denial names no cluster. So the client cannot tell another cluster's denial from its own cluster's, which is final.
The fix of [bug 6](06-another-cluster.md) compares clusters only after a caller has been let in.

## Fix

None has been tried. A host could read the caller's hello before it denies a token, and say that it is of another cluster if the hello names one.

Until then, give each cluster a certificate authority of its own, or do not pass addresses from one cluster to another. Open a writer that has stopped in this way again.

## Tests

This is expected to fail:

- `a_writer_is_not_refused_by_another_secure_cluster_that_has_its_hosts_address`, in `cargo test --workspace --test another_cluster`

The audit's scenario `stranger` fails with security, and so does `make audit`.

## Cost

None.

## What failed on the way

Nothing.

## Attempt to break it

There is no fix to break.

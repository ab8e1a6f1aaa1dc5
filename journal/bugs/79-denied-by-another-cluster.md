# Bug 79: a host of another secure cluster stops a client's writers

## How it showed

An independent check ran `anabranch-audit scenarios stranger --security on --seed 8108`. For ten seconds, the address of a host belonged to a host of another cluster with the same certificate authority.
Writers that had no deadline stopped with `access denied: the token is unknown, or has been revoked`, though their token was good. 1,197 writes were refused.
[The guarantees](../../docs/reference/promises.md) say that a client treats such a host as unreachable. No event was lost or repeated, none that was refused was stored, and new writers worked once the right host was back.

## Cause

A host checks a caller's token before it reads which cluster the caller wants (`Server::admit`), and its denial names no cluster. So the client cannot tell another cluster's denial from its own cluster's, which is final.
The fix of [bug 6](06-another-cluster.md) compares clusters only after a caller has been let in.

## Fix

Before it denies a token, a host reads the caller's hello. If that names another cluster, the host answers with its own hello, so the client treats it as unreachable. It reads none of the caller's calls.

## Tests

`a_writer_is_not_refused_by_another_secure_cluster_that_has_its_hosts_address`, in `cargo test --workspace --test cli another_cluster::`, and the audit's scenario `stranger` with security.

## Cost

A caller with a bad token, or none, can learn the cluster's id, which gives no right.

## What failed on the way

Nothing.

## Attempt to break it

An independent review read the change, and found a sibling on real processes. If a client had no security, and its host's address passed to a secure cluster,
that host denied it for having no credentials, and its writers stopped. The host now reads the hello before that denial too.
`a_writer_without_security_is_not_refused_by_a_secure_cluster_that_has_its_hosts_address` failed before.

The independent check ran `stranger` again after the first fix: with security on seeds 8108 and 9220, and without it on 9211. After the second it ran seed 9401 with security, and 9402 without. All passed.

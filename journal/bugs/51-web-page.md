# Bug 51: a web page could use a cluster that listened only on loopback

## How it showed

Requests with a browser's headers, from another site's page or from a name that had been pointed at 127.0.0.1, appended, read and deleted.

## Cause

The HTTP server looked at neither `Origin` nor `Host`.

## Fix

A node without security refuses a request whose `Origin` is not its own. Unless it has `--insecure`, it also refuses a `Host` that is not `localhost`, an IP address or the name in `--http`. That covers every route of every role.

## Tests

`a_web_page_cannot_use_a_cluster_that_listens_only_on_loopback` in `cargo test -p anabranch-cli --test hostile`, and `cargo test -p anabranch-http origin`.

## Cost

A proxy that passes another name on to a node without security needs `--insecure`.

## What failed on the way

Nothing.

## Attempt to break it

An independent review sent another site's `Origin`, another `Host`, and both, to the HTTP port of each of the five roles. To a host it also sent an absolute-form request, no `Host`, and the origin `null`. Each got 403.
A POST to each role's binary port got only the greeting. That protocol must begin with eight fixed bytes, with which no browser's request can begin. With `--insecure`, a page whose name has been pointed at the node is still let in.

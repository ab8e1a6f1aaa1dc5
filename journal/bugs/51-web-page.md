# Bug 51: a web page could use a cluster that listened only on loopback

## How it showed

Requests with a browser's headers, from another site's page or from a name that had been pointed at 127.0.0.1, appended, read and deleted.

## Cause

The HTTP server looked at neither `Origin` nor `Host`.

## Fix

A node without security refuses a request whose `Origin` is not its own. It also refuses a `Host` that is not `localhost`, an IP address, or a name in `--http`, `--listen`, `--advertise` or `--http-name`. That covers every route of every role.

## Tests

`a_web_page_cannot_use_a_cluster_that_listens_only_on_loopback` and `a_web_page_cannot_use_an_insecure_cluster_by_pointing_its_own_name_at_it` in `cargo test -p anabranch-cli --test cli hostile::`, and `cargo test -p anabranch-http origin`.

## Cost

A proxy that passes another name on to a node without security needs `--http-name`. So does a client that knows an `--insecure` node by another name than it advertises.

## What failed on the way

At first `--insecure` turned the check of `Host` off, so a browser behind the same firewall could still be used.

## Attempt to break it

An independent review sent another site's `Origin`, another `Host`, and both, to the HTTP port of each of the five roles. To a host it also sent an absolute-form request, no `Host`, and the origin `null`. Each got 403.
A POST to each role's binary port got only the greeting. That protocol must begin with eight fixed bytes, with which no browser's request can begin. With `--insecure`, a page whose name had been pointed at the node was still let in. That has been fixed since.

A second review ran a registry with `--insecure --http-name box`, and sent it ten names that a page could have or that look like its own, such as `box.evil.example`, `localhost.`, `127.0.0.1.evil.example` and `127.0.0.1@evil.example`, and tried a matching `Origin` and `X-Forwarded-Host` too. Each got 403.

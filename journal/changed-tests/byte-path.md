# Tests that changed with the path of a byte

| test | change | reason |
| --- | --- | --- |
| the fake S3 (`storage/src/s3/fake.rs`) | It refuses a put whose signed digest is wrong, before its hook and its count of requests see that. It can also copy. | Hosts now probe for that check. The older tests damage a put in the hook, after the check, so they still test the verification of direct puts, and their assertions are unchanged. `s3/staging/tests.rs` covers a store with no check. |
| two tests in `tls/src/node.rs` | They wrap the server's configuration in an acceptor themselves. | The node no longer keeps one for calls. Nothing that they assert has changed. |
| five tests of records in `tls/src/node.rs` | Each now runs against the port for calls and against the one for HTTPS. | The two ports no longer share a record layer. The assertions are unchanged. |

## An independent check

The tests of TLS are as strict as before, and those that run against both ports are stricter. The older tests of S3 have the same assertions.

# A record layer of our own

**The problem.** In the pipeline each event is sent twelve times by TCP, and received ten times. Turning TLS off saved 28% of the servers' CPU, of which the cipher was under half.
Rustls copied each byte three times on its way in and twice on its way out, allocated for each record, and had the socket read 32 KiB at a time.
[An earlier entry](tls.md) turned down both a record layer of our own and a second library. Both are now taken, because the target for CPU has fallen to two fifths, and the same microseconds count for more.

## Each change alone

`cargo run --release -p anabranch-tls --features authority --example call_cost` makes one call at a time, with a body that is not in the cache. These are µs of CPU for the caller and the server together, in two rounds on a busy virtual machine.
About 75 µs of each figure is the two ends going to sleep and waking, which a call with no body takes too.

| | 130 KB | 256 KiB | 2 MB |
| --- | --- | --- | --- |
| rustls's records | 189; 176 | 324; 272 | 2,166; 1,454 |
| decrypted in place, and encrypted in one buffer for each thread | 158; 169 | 258; 243 | 1,401; 1,310 |
| and with AWS-LC, straight from the source | 146; 148 | 212; 156 | 1,106; 944 |
| and with reads of at most 256 KiB, into buffers that are not kept | 147 | 217 | 895 |

The last row's second round is left out, since waking suddenly cost a third as much in it. That change is for memory: an idle connection kept up to 32 KiB, and now keeps nothing.

| µs for a KB, in records of 16 KiB | from the cache | from memory |
| --- | --- | --- |
| a copy alone | 0.013 | 0.060 |
| a copy, and ring in place | 0.147 | 0.214 |
| a copy, and AWS-LC in place | 0.078 | 0.164 |
| AWS-LC, from one buffer into another | 0.068 | 0.133 |

AWS-LC costs 85 s of CPU in a clean build, and needs only a C compiler. It gains nothing on 100 bytes, so datagrams and handshakes still use ring.

A wrong guess: AWS-LC was taken to be faster everywhere. The next profile came from a machine without AVX-512, where it fell back to 128-bit AES, at about 0.4 µs a KB, and took 9 µs an event.
Ring uses 256-bit vector AES on such a processor. So AWS-LC is now used only with AVX-512.

## Why it is as safe as before

The protocol is unchanged: it is TLS 1.3, and the tests have rustls's own record layer at the other end. Rustls still does the handshake, checks certificates, and derives every key, through the interface that it offers to kernels that do TLS.
What is ours is section 5 of RFC 8446, and the key update of section 4.6.3.

| what could go wrong | why it does not |
| --- | --- |
| A nonce is used twice | A key lives in one `Cipher`, which cannot be cloned, and whose only way to a nonce also counts it. Its count starts where rustls's ended. A record is sealed once, and what the socket did not take is kept as ciphertext. |
| A key wears out | The sender updates it after 2^20 records, which is a twentieth of the limit, and when the peer asks. However many requests come, one update is owed, and only before more data. |
| A record is changed, repeated, dropped or moved | The header is the associated data as it arrived, and the nonce is the receiver's own count. The first failure is final. |
| Plaintext is used before its tag is checked | It is decrypted in the caller's buffer, but the buffer's filled part grows only over records that were authentic. |
| Plaintext is sent | The thread's buffer holds other connections' ciphertext, and plaintext only within the one call that seals it. Only sealed records are given to the socket. |
| A message is cut short unnoticed | The end of the socket is an error, unless an authentic `close_notify` came first. |
| Bytes pass from the handshake to the data | Rustls is shown one record at a time, and must have finished with all that it was shown. All later bytes go through the cipher. No keys are taken before the peer's `Finished`. |
| A downgrade | A connection that has agreed on TLS 1.2 is closed before the token is sent. HTTPS and etcd keep rustls's record layer, and may use either version. |
| A peer uses up memory | A record over 16,406 bytes is refused at its header. No handshake message is gathered after the handshake: a key update must be a record of its own. A handshake may have 80 KiB. What is kept is charged as before. |
| A peer uses up time | Each record counts against its task's budget, and 33 KiB of records without data close the connection. Both now hold for nodes too. |

It is stricter than the RFC in refusing session tickets, which our servers never send, and a key update that is split over records. It sends no alert when a record fails, and just closes.

# What TLS costs, and why it stalled

**The problem.** TLS cost 20% to 35% of the score, and [two overloaded runs](security.md#what-tls-costs) stalled for 12 and 18 s.
All figures here are from a shared machine with a load average over 50, so they are noisy.

## The stalls were handshakes

The first guesses were a lost flush, a lost wake-up, and reads that return one record at a time. Reading tokio-rustls ruled them
out. The stall came back at will with `pipeline.toml` at load factor 2.5 on 11 cores, and the hosts were only half busy. A
profile of the load generator then had 22% in the arithmetic of P-384, and under 1% in AES.

Both libraries choose P-384 by default: rcgen for keys, and rustls for the key exchange. ring has no fast code for it. Handshakes
run on the thread that serves every other connection, and count against a caller's patience of 1 s. So a burst of them made
connections time out, and each that did was opened again, with another handshake.

| keys, key exchange | a handshake: client, server | connections opened in 12 s | ack p99 | longest stall |
| --- | --- | --- | --- | --- |
| P-384, P-384 | 2.14 ms, 1.13 ms | 2,328, and rising | 13.5 s | 14.1 s, and 2 takeovers |
| P-256, P-384 | not measured | 1,093 | 1.6 s | 1.6 s |
| P-256, X25519, two runs | 0.24 ms, 0.11 ms | 936 and 933 | 0.5 and 0.9 s | 0.5 and 3.1 s |
| no TLS, two runs | | 932 and 928 | 0.2 and 0.2 s | 2.6 and 1.6 s |

The middle row was meant to be the last. Putting X25519 first does nothing, since a rustls server takes the strongest group that
is offered, so P-384 is now not offered. A test checks what is really agreed. An authority that was made earlier still works, at the old price.

## The steady cost is mostly not the cipher

Six seconds of the servers at load factor 0.5 gave 10,800 samples with TLS, and 8,600 without. The kernel's share did not change.

| of the 2,200 more | samples |
| --- | --- |
| AES-GCM's inner loops | 620 |
| the rest of ring | 250 |
| copying and zeroing | 570 |
| rustls and its adapters | 520 |
| the allocator | 160 |

None of these ways to cut it was taken:

| option | what it would save | why not |
| --- | --- | --- |
| larger buffers | nothing | a system call already carries up to 32 KB in and 64 KB out, and the kernel's time is the same |
| another cipher | nothing | ring seals 16 KB at 9.3 GB/s with AES-128, 7.9 with AES-256 and 1.9 with ChaCha20 |
| aws-lc, which uses AVX-512 | 2% of the servers' CPU, from its 13.9 GB/s | a second library of C and assembly, and over a minute of CPU in each clean build |
| rustls's unbuffered interface | about nothing, by reading it | it drops copies from reading, and adds them to writing |
| our own record layer, with rustls only for the handshake | 8%, by estimate | sequence numbers, key updates and alerts would be ours to get right, in the code that guards every token |
| TLS in the kernel | not known | the test machines' kernel does not have it |

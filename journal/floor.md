# A floor that is not slower than it need be

**The problem.** The store's score is judged as a share of the floor's, so any waste in the floor flatters the store.
With no logic left, what there is to choose is the size of the buffers.

`pipeline.toml` cut to 6 s, two runs each, in a development build on a heavily loaded machine. CPU seconds:

| host's buffer | disk's write | hosts | log servers | score |
| --- | --- | --- | --- | --- |
| 256 KiB | 256 KiB | 1.2, 1.2 | 1.7, 1.7 | 70,000, 70,000 |
| 1 MiB | 1 MiB | 1.4, 1.5 | 1.1, 1.2 | 83,000, 80,000 |
| 4 MiB | 4 MiB | 1.6, 1.4 | 1.1, 1.0 | 78,000, 86,000 |
| **256 KiB** | **2 MiB** | 1.0, 1.1 | 0.9, 0.9 | 108,000, 103,000 |

The first guess, one large size for everything, left the floor a fifth too low. Disks want large writes, since a sync has
a fixed cost. Hosts want small buffers, presumably because a buffer that is copied five or six times then stays in the cache.

With the terminals' requests and replies the last row became 72,000 and 76,000. That is why both limits are reported.

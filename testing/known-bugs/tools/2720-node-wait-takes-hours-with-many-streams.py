"""With tens of thousands of streams, the leader spreads one stream a second over a new host, so `node wait` takes many hours.

The cluster has 80,000 empty streams of the 200,000 that it may have, and no load. A third host is started, as the first step
of replacing a machine. A restore meets the same wait. `--control` has 5,000 streams.
"""

import asyncio
import time

from anabranch import aio
from lib import CONTROL, Cluster, HarnessError, main, wait_until

STREAMS, PATIENCE = 5_000 if CONTROL else 80_000, 45


async def create(cluster):
    client, numbers = await aio.connect(cluster.connect), iter(range(STREAMS))

    async def some():
        for number in numbers:
            await client.create_stream(f"customer-{number}", segments=1)

    await asyncio.gather(*[some() for _ in range(200)])


def test():
    cluster = Cluster("a", budget="1GB").init()
    asyncio.run(create(cluster))
    cluster.whole()
    cluster.start(cluster.plan_host(2))
    wait_until("the new host", lambda: len(cluster.json("status")["hosts"]) == 3)
    began = time.time()
    waited = cluster.run("node", "wait", "--wait", f"{PATIENCE}s", check=False)
    with open(f"{cluster.folder}/controller-0.log") as log:
        moved = log.read().count("moving segments")
    print(f"node wait exited with {waited.returncode} after {time.time() - began:.0f} s, and {moved} streams had moved")
    if waited.returncode and "spread" not in waited.stderr:
        raise HarnessError(waited.stderr)
    if waited.returncode and moved < 20 * PATIENCE:
        return f"{moved} streams moved in {PATIENCE} s, of {STREAMS // 3} that must; node wait says: {waited.stderr.splitlines()[-2]}"


main(test)

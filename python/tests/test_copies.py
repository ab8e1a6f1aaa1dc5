"""An exception that ends a loop over a copy of a batch leaves the batch unfinished. No other does."""

import asyncio
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from textwrap import indent
from typing import Any

import pytest
from cluster import Cluster
from conftest import fill, new_stream, numbers

from anabranch import Client, Event, UnfinishedBatchError, aio

EVENTS, BAD = 20, 7

CARELESS = [
    "try:\n for e in list(batch): await write(batch, parse(e))\nexcept ValueError: pass",
    "with quiet:\n for e in sorted(batch, key=lambda it: it.time):\n  await write(batch, parse(e))",
    "with quiet:\n for _, e in zip(range(999), list(batch)):\n  parse(e)",
    "with quiet:\n for number in pool.map(parse, batch):\n  await write(batch, number)",
    "with quiet:\n for number in (parse(e) for e in tuple(batch)):\n  await write(batch, number)",
    "es = [e for e in batch]\nwith quiet:\n for i in range(len(es)): await write(batch, parse(es[i]))",
    "with quiet:\n [parse(e) for e in list(batch)]",
    "def work(copy):\n with quiet:\n  for e in copy:\n   parse(e)\nwork(list(batch))",
    "async def work(es):\n for e in es:\n  parse(e)\nawait gather(work([*batch]), return_exceptions=True)",
    "for check in parse, id:\n with quiet:\n  for e in [*batch, *batch]:\n   check(e)",
    "with quiet:\n for e in list(batch):\n  try: parse(e)\n  except KeyError: continue",
    "with suppress(StopIteration):\n for e in list(batch):\n  next(iter([]))",
    "pool.submit(lambda copy: [parse(e) for e in copy], list(batch)).exception()",
]

CAREFUL = [
    "for e in list(batch):\n try: n = parse(e)\n except ValueError: continue\n await write(batch, n)",
    "for e in list(batch):\n with quiet:\n  await write(batch, parse(e))" + "\n len(batch)" * 200,
    "for e in list(batch):\n async with batch.or_dead_letter(e, failed):\n  await write(batch, parse(e))",
    "for e in batch:\n list(batch)\n with quiet:\n  for _ in [1]: await write(batch, parse(e))",
    "for it in [[e] for e in batch]:\n with quiet:\n  for _ in [1]: await write(batch, parse(it[0]))",
    "any(e for e in list(batch))\nfor e in batch:\n with quiet: await write(batch, parse(e))",
    "for e in [*batch]: await sleep(0); break\nfor e in batch:\n with quiet: await write(batch, parse(e))",
    "for e in batch:\n with quiet: await write(batch, parse(e))\nwith quiet:\n for text in 'ab': int(text)",
    "async def f(e):\n await write(batch, parse(e))\nawait gather(*map(f, batch), return_exceptions=True)",
    "es = list(batch)\nfor attempt in range(3):\n for i in range(len(es)):\n"
    "  with quiet: await write(batch, parse(es[i]))\n break",
    "def parsed(es):\n for e in es:\n  try: n = parse(e)\n  except ValueError: n = None\n  yield n\n"
    "es = sorted(batch, key=lambda e: int(e.data) == BAD)\n"
    "for e, n in zip(es, parsed(es)):\n if n is not None: await write(batch, n)",
    "for e in batch:\n with quiet: await write(batch, parse(e))\n"
    "def valid(es):\n for e in es:\n  try: parse(e)\n  except ValueError: return False\nvalid(list(batch))",
    "es = list(batch)\nfor e in es:\n async with batch.or_dead_letter(e, failed):\n"
    "  sum(int(other.data) == parse(e) for other in es)\n  await write(batch, parse(e))",
    "es = list(batch)\nwith quiet:\n [parse(e) for e in es]\n"
    "for e in es:\n with quiet: await write(batch, parse(e))",
    "rest = iter(list(batch))\nwhile True:\n with quiet:\n"
    "  for e in rest: await write(batch, parse(e))\n  break",
    "class Fields:\n def __getitem__(self, name): return parse(e)\n"
    "for e in list(batch):\n with quiet: await write(batch, eval('n', {}, Fields()))",
    "with quiet:\n for e in sorted(batch, key=lambda e: int(e.data) == BAD): await write(batch, parse(e))",
]

HELPER = "async def work(batch, es):\n {}\nwith quiet: await work(batch, list(batch))"
UNSEEN = {
    "while": "copy = list(batch)\nwith quiet:\n while copy: await write(batch, parse(copy.pop(0)))",
    "helper-index": HELPER.format("for i in range(len(es)): await write(batch, parse(es[i]))"),
    "helper-pool": HELPER.format("for n in pool.map(parse, es): await write(batch, n)"),
    "helper-rebinds": HELPER.format("for e in es: e = [e]; await write(batch, parse(*e))"),
    "collect-then-write": "ns = []\nwith quiet:\n for n in pool.map(parse, list(batch)): ns.append(n)\n"
    "for n in ns: await write(batch, n)",
    "async-for": "async def each(es):\n for e in es: yield e\n"
    "with quiet:\n async for e in each(list(batch)): await write(batch, parse(e))",
    "appended-copy": "es = []\nfor e in batch: es.append(e)\n"
    "with quiet:\n for e in es: await write(batch, parse(e))",
    "break": "for e in list(batch):\n try: await write(batch, parse(e))\n except ValueError: break",
    "looked-at-later": CARELESS[0] + "\nsum(len(e.data) for e in batch)",
}

STAGE = """
async def run():
    stage, seen = (await aio.connect(address)).stage(stream, source=stream), 0
    async for batch in stage:
{}
        if (seen := seen + len(batch)) == EVENTS:
            stage.stop()
"""


def parse(event: Event) -> int:
    return int(event.data if int(event.data) != BAD else "bad")


def run(work: str, cluster: Cluster, client: Client, stream: str, output: str) -> None:
    async def write(batch: aio.Batch, number: int) -> None:
        await batch.write(output, "key", str(number))

    fill(client, stream, range(EVENTS))
    with ThreadPoolExecutor(2) as pool:
        names: dict[str, Any] = dict(globals(), pool=pool, write=write, quiet=suppress(ValueError))
        names |= dict(address=cluster.address, stream=stream, failed=new_stream(client))
        names |= dict(gather=asyncio.gather, sleep=asyncio.sleep)
        exec(STAGE.format(indent(work, " " * 8)), names)
        try:
            asyncio.run(names["run"]())
        finally:
            assert sys.gettrace() is None


@pytest.mark.parametrize("work", CARELESS, ids=range(len(CARELESS)))
def test_an_exception_that_ends_a_loop_over_a_copy_stops_the_stage(
    cluster: Cluster, client: Client, stream: str, output: str, work: str
) -> None:
    with pytest.raises(UnfinishedBatchError, match=r"an exception at <string>:\d+ ended a loop"):
        run(work, cluster, client, stream, output)


@pytest.mark.parametrize("work", CAREFUL, ids=range(len(CAREFUL)))
def test_an_exception_that_skips_only_its_own_event_is_the_stages_business(
    cluster: Cluster, client: Client, stream: str, output: str, work: str
) -> None:
    run(work, cluster, client, stream, output)
    assert numbers(client, output) == [it for it in range(EVENTS) if it != BAD]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="bug 478: only some loops are seen")
@pytest.mark.parametrize("form", UNSEEN)
def test_an_exception_that_skips_events_in_any_other_way_stops_the_stage(
    cluster: Cluster, client: Client, stream: str, output: str, form: str
) -> None:
    with pytest.raises(UnfinishedBatchError):
        run(UNSEEN[form], cluster, client, stream, output)


@pytest.mark.parametrize("events", ["batch", "enumerate(batch)", "(e for e in batch)"])
def test_a_stage_that_makes_no_copy_is_not_traced(
    cluster: Cluster, client: Client, stream: str, output: str, events: str
) -> None:
    work = f"for e in {events}:" + "\n [it for it in 'ab']" * 50 + "\nassert sys.gettrace() is None"
    run(work, cluster, client, stream, output)


def test_a_check_that_stops_at_a_bad_event_may_be_followed_by_a_whole_loop(
    cluster: Cluster, client: Client, stream: str, output: str
) -> None:
    check = "with quiet:\n for e in list(batch): parse(e)\n"
    run(check + CAREFUL[0], cluster, client, stream, output)
    assert numbers(client, output) == [it for it in range(EVENTS) if it != BAD]

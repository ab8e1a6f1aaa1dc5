"""One of the load's Python clients. It asks the load what to do and says what happened, in lines of JSON."""

import asyncio
import json
import os
import sys
import threading
import time

import anabranch
from anabranch import aio


class Mishap(Exception):
    """What an application's own bug would raise."""


def end_with(parent):
    """A load that is killed cannot kill this, and its client would go on retrying for ever."""
    while os.getppid() == parent:
        time.sleep(1)
    os._exit(1)


def tell(report):
    print(json.dumps(report), flush=True)


def ask(report):
    tell(report)
    return json.loads(sys.stdin.readline())


def shown(events):
    return [[event.key.hex(), event.data.hex()] for event in events]


def write_all(target, stream, order):
    for _, key, data in order["events"]:
        target.write(stream, key=bytes.fromhex(key), data=bytes.fromhex(data))
    if order["mishap"]:
        raise Mishap


def write(client, stream, name):
    writer = client.named_writer(stream, name)
    while True:
        with writer:
            for number, key, data in ask(None)["events"]:
                writer.write(number, key=bytes.fromhex(key), data=bytes.fromhex(data))


def transact(client, stream):
    while True:
        try:
            with client.transaction(timeout=30) as txn:
                write_all(txn, stream, ask(txn.id))
            tell(txn.commit())
        except Mishap:
            tell(None)


def work(client, source, output):
    options = {"name": "python", "commit_every": 0.4, "member_timeout": 4, "explicit_finish": True}
    stage = client.stage(output, source=source, **options)
    while True:
        try:
            for batch in stage:
                write_all(batch, output, ask(shown(batch)))
                batch.finish()
        except Mishap:
            pass


def job(client, source, output):
    options = {"name": "job", "commit_every": 2, "transaction_timeout": 5, "explicit_finish": True}
    stage = client.stage(source, source=source, **options)
    for batch in stage:
        events = list(batch)
        order = ask(len(events))
        for event in events:
            try:
                batch.write(output, key=event.key, data=order["tag"])
            except Exception:
                if not order["forgives"]:
                    raise
        batch.finish()
        time.sleep(order["dawdle_s"])
        stage.stop()
    tell(None)


async def read(hosts, stream, start):
    reader = await (await aio.connect(hosts, call_deadline=None)).reader(stream, start=start)
    while True:
        reading = asyncio.ensure_future(reader.read())
        await asyncio.wait([reading], timeout=0.003)
        reading.cancel()
        await asyncio.wait([reading])
        if not reading.cancelled():
            tell([shown(reading.result()), reader.position()])


threading.Thread(target=end_with, args=[os.getppid()], daemon=True).start()
role, hosts, deadline, *arguments = sys.argv[1:]
try:
    if role == "read":
        asyncio.run(read(hosts, *arguments))
    else:
        seconds = json.loads(deadline)
        globals()[role](anabranch.connect(hosts, write_deadline=seconds, call_deadline=seconds), *arguments)
except anabranch.AnabranchError as error:
    kinds = (anabranch.NotAppliedError, anabranch.RefusedError, anabranch.OutcomeUnknownError)
    [kind] = [kind.__name__ for kind in kinds if isinstance(error, kind)]
    tell({"kind": kind, "why": str(error)})

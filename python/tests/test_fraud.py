"""The example, through the faults that it is meant to survive."""

import os
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace

import fraud
import pytest
from cluster import Cluster
from conftest import wait_until

import anabranch

IN_FLIGHT = 3000


class Shop:
    """Keeps payments in every stage, at whatever speed the machine can take them."""

    def __init__(self, client: anabranch.Client) -> None:
        self.settled = client.reader("settled")
        self.paid = 0
        self.room = threading.Semaphore(IN_FLIGHT)
        self.open = True

    def payments(self) -> Iterator[fraud.Payment]:
        for payment in fraud.shoppers():
            self.room.acquire()
            if not self.open:
                return
            self.paid += 1
            yield payment

    def trade(self) -> None:
        """Returns once more payments have been settled than were under way."""
        for _ in range(2 * IN_FLIGHT):
            next(self.settled)
            self.room.release()

    def close(self) -> None:
        self.open = False
        self.room.release()


def test_balances_are_exact_through_scales_a_killed_host_and_killed_workers(own_cluster: Cluster) -> None:
    def start(stage: str) -> subprocess.Popen[bytes]:
        command = [sys.executable, fraud.__file__, stage, f"--connect={addresses}", "--commit-every=0.5"]
        worker = cleanup.enter_context(subprocess.Popen(command))
        cleanup.callback(worker.kill)
        return worker

    def scale(segments: int) -> None:
        for stream in fraud.STREAMS:
            client.scale_stream(stream, segments)

    hosts = own_cluster.hosts()
    addresses = ",".join(hosts)
    client = anabranch.connect(addresses, call_deadline=None)
    fraud.setup(client)
    with ExitStack() as cleanup:
        victims, survivors = list(map(start, fraud.STAGES)), list(map(start, fraud.STAGES))
        wait_until(lambda: sum(len(group.members) for group in client.groups()) == 6)
        shop = Shop(client)
        terminal = cleanup.enter_context(ThreadPoolExecutor()).submit(fraud.pay, client, shop.payments())
        cleanup.callback(shop.close)
        shop.trade()
        scale(16)
        shop.trade()
        os.kill(hosts[own_cluster.address], signal.SIGKILL)
        shop.trade()
        for worker in victims:
            worker.kill()
        scale(3)
        shop.trade()
        shop.close()
        terminal.result()
        fraud.audit(client, shop.paid)

        assert [worker.wait() for worker in victims] == [-signal.SIGKILL] * 3
        for worker in survivors:
            worker.terminate()
            assert worker.wait() == 0
        fraud.audit(client, shop.paid)


def test_the_audit_notices_a_payment_lost_repeated_or_reordered() -> None:
    first = fraud.Payment("card", number=1, cents=5, shop=1, charged_cents=5)
    second = replace(first, number=2)
    assert fraud.balances([first, second]) == {"card": 10}
    for wrong in ([second], [first, first, second], [second, first]):
        with pytest.raises(ValueError, match="was due"):
            fraud.balances(wrong)

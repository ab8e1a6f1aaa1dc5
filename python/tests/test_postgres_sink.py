"""The sink example, against a real PostgreSQL server."""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, suppress
from pathlib import Path

import postgres_sink
import psycopg
import pytest
from cluster import Cluster
from conftest import fill, wait_until

import anabranch

KEYS = 50
ROUND = 4000


def program(name: str) -> str:
    """Debian keeps the server's programs off the path."""
    found = [*map(str, Path("/usr/lib/postgresql").glob(f"*/bin/{name}")), shutil.which(name)]
    assert found[0], "PostgreSQL is missing; run `make tools`"
    return found[0]


@pytest.fixture
def postgres() -> Iterator[str]:
    """A new server, which listens only on a socket in its own folder. It refuses to run as root."""

    def is_ready() -> bool:
        assert server.poll() is None
        with suppress(psycopg.OperationalError), psycopg.connect(address):
            return True
        return False

    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as folder:
        if user:
            shutil.chown(folder, user)
        create = [program("initdb"), "--no-sync", "--auth=trust", "--username=test", folder]
        subprocess.run(create, user=user, cwd=folder, check=True)
        address = f"host={folder} port=5432 user=test dbname=postgres"
        serve = [program("postgres"), "-D", folder, "-k", folder, "-p", "5432", "-h", "", "-F"]
        with subprocess.Popen(serve, user=user, cwd=folder) as server:
            try:
                wait_until(is_ready)
                yield address
            finally:
                server.send_signal(signal.SIGINT)


def test_balances_in_postgres_are_exact_through_killed_and_frozen_workers_and_scales(
    cluster: Cluster, client: anabranch.Client, stream: str, postgres: str
) -> None:
    def start() -> subprocess.Popen[bytes]:
        flags = [f"--group={stream}", f"--connect={cluster.address}"]
        worker = cleanup.enter_context(
            subprocess.Popen([sys.executable, postgres_sink.__file__, stream, postgres, *flags])
        )
        cleanup.callback(worker.kill)
        return worker

    def balances() -> dict[bytes, int]:
        return dict(database.execute("SELECT account, cents FROM balances").fetchall())

    def pay(number: int) -> None:
        """Returns when the workers are in the middle of it."""
        wait_until(lambda: sum(balances().values()) >= sum(range(number * ROUND)))
        fill(client, stream, range(number * ROUND, (number + 1) * ROUND), KEYS)
        wait_until(lambda: sum(balances().values()) > sum(range(number * ROUND)))

    with ExitStack() as cleanup:
        database = cleanup.enter_context(psycopg.connect(postgres, autocommit=True))
        killed, frozen, steady = start(), start(), start()
        wait_until(lambda: any(it.name == stream and len(it.members) == 3 for it in client.groups()))
        pay(0)
        client.scale_stream(stream, 7)
        pay(1)
        killed.kill()
        frozen.send_signal(signal.SIGSTOP)
        client.scale_stream(stream, 2)
        pay(2)
        pay(3)
        frozen.send_signal(signal.SIGCONT)
        pay(4)
        wait_until(lambda: sum(balances().values()) >= sum(range(5 * ROUND)))
        wait_until(lambda: any(it.name == stream and it.lag_events == 0 for it in client.groups()))
        assert balances() == {f"key-{key}".encode(): sum(range(key, 5 * ROUND, KEYS)) for key in range(KEYS)}
        steady.terminate()
        assert steady.wait() == 0


def test_even_a_workers_first_transaction_times_out_if_the_worker_is_paused(
    client: anabranch.Client, postgres: str
) -> None:
    with psycopg.connect(postgres, autocommit=True) as database:
        database.execute(postgres_sink.CREATE)
        setting = "current_setting('idle_in_transaction_session_timeout')"
        database.execute(f"ALTER TABLE positions ADD timeout text DEFAULT {setting}")
        previous = signal.getsignal(signal.SIGTERM)
        with pytest.raises(anabranch.UnknownStreamError):
            postgres_sink.work(client, database, "ledger", "absent")
        signal.signal(signal.SIGTERM, previous)
        assert database.execute("SELECT DISTINCT timeout FROM positions").fetchall() == [("10s",)]

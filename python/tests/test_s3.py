"""Hosts against an S3 server that this project did not write."""

import json
import random
import re
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from urllib.request import Request, urlopen

import pytest
from cluster import TARGET
from conftest import line, wait_until

import anabranch

BINARY = TARGET / "debug" / "anabranch"


@contextmanager
def node(command: str) -> Iterator[str]:
    """Runs a node, and gives its address."""
    with subprocess.Popen([BINARY, *command.split()], stdout=subprocess.PIPE, text=True) as process:
        try:
            yield line(process).removeprefix("listening on ")
        finally:
            process.kill()


@contextmanager
def moto(log: Path) -> Iterator[str]:
    """Runs an S3 server with a bucket called history, and gives its URL. It logs every request."""
    command = [sys.executable, "-m", "moto.server", "--port=0"]
    with log.open("w") as file, subprocess.Popen(command, stdout=file, stderr=file) as process:
        try:
            wait_until(lambda: "Press CTRL+C" in log.read_text() or process.poll() is not None)
            url = re.findall(r"http://127\.0\.0\.1:\d+", log.read_text())[0]
            urlopen(Request(f"{url}/history", method="PUT")).close()
            yield url
        finally:
            process.kill()


def is_tiered(host: str) -> bool:
    status = json.loads(subprocess.check_output([BINARY, "status", "--json", f"--connect={host}"]))
    return [it["backlog_bytes"] for it in status["hosts"][0]["containers"]] == [0, 0]


def test_a_restarted_host_reads_back_what_it_tiered_to_s3(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    log = tmp_path / "moto.log"
    written = {f"key-{key}".encode(): [random.randbytes(10_000) for _ in range(100)] for key in range(20)}

    def requests(method: str) -> int:
        return log.read_text().count(f"{method} /history/cluster/")

    with ExitStack() as running:
        monkeypatch.setenv("AWS_ENDPOINT_URL", running.enter_context(moto(log)))
        for name, value in ("ALLOW_HTTP", "true"), ("ACCESS_KEY_ID", "test"), ("SECRET_ACCESS_KEY", "test"):
            monkeypatch.setenv(f"AWS_{name}", value)
        monkeypatch.chdir(tmp_path)
        monkeypatch.setenv("ANABRANCH_REGISTRY", running.enter_context(node("registry --data-dir registry")))
        for name in "abc":
            running.enter_context(node(f"log-server --name {name} --data-dir {name} --budget 512MB"))
        running.enter_context(node("controller --name a"))
        host = "host --name a --long-term s3://history/cluster --tier-after 200ms"

        with node(host) as address:
            subprocess.run([BINARY, "init"], check=True)
            client = anabranch.connect(address)
            client.create_stream("events", segments=4)
            with client.writer("events") as writer:
                for key, payloads in written.items():
                    for payload in payloads:
                        writer.write(key, payload)
            wait_until(lambda: requests("PUT") > 0 and is_tiered(address))

        gets = requests("GET")
        with node(host) as address:
            read: dict[bytes, list[bytes]] = {}
            for event in anabranch.connect(address).reader("events", until="tail"):
                read.setdefault(event.key, []).append(event.data)
        assert read == written
        assert requests("GET") > gets

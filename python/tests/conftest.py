"""One cluster serves most tests. Those that harm it, or need names to themselves, start their own."""

import shutil
import subprocess
import sys
import textwrap
import time
import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from cluster import Cluster, up

import anabranch

Python = Callable[[str], subprocess.Popen[str]]


def run_cluster(folder: Path, *flags: str) -> Iterator[Cluster]:
    with up("debug", folder, *flags) as cluster:
        yield cluster
    for logs in folder.iterdir():
        if logs.is_dir() and logs.name != "logs":
            shutil.rmtree(logs)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from run_cluster(tmp_path_factory.mktemp("cluster"))


@pytest.fixture
def own_cluster(tmp_path: Path) -> Iterator[Cluster]:
    yield from run_cluster(tmp_path / "cluster")


@pytest.fixture
def secure_cluster(tmp_path: Path) -> Iterator[Cluster]:
    yield from run_cluster(tmp_path, "--secure")


@pytest.fixture
def client(cluster: Cluster) -> anabranch.Client:
    return anabranch.connect(cluster.address)


@pytest.fixture
def stream(client: anabranch.Client) -> str:
    return new_stream(client)


@pytest.fixture
def output(client: anabranch.Client) -> str:
    return new_stream(client)


@pytest.fixture
def python(cluster: Cluster) -> Iterator[Python]:
    """Starts another process, which runs some code with a `client` of its own."""
    with ExitStack() as processes:

        def start(code: str) -> subprocess.Popen[str]:
            code = (
                f"import anabranch\nclient = anabranch.connect('{cluster.address}')\n{textwrap.dedent(code)}"
            )
            process = subprocess.Popen([sys.executable, "-Iuc", code], stdout=subprocess.PIPE, text=True)
            processes.enter_context(process)
            processes.callback(process.kill)
            return process

        yield start


def new_stream(client: anabranch.Client) -> str:
    name = f"s-{uuid.uuid4().hex}"
    client.create_stream(name)
    return name


def fill(client: anabranch.Client, stream: str, numbers: range, keys: int = 1) -> None:
    with client.writer(stream) as writer:
        for number in numbers:
            writer.write(f"key-{number % keys}", str(number))


def numbers(client: anabranch.Client, stream: str) -> list[int]:
    return [int(event.data) for event in client.reader(stream, until="tail")]


def wait_until(condition: Callable[[], object]) -> None:
    while not condition():
        time.sleep(0.02)


def line(process: subprocess.Popen[str]) -> str:
    assert process.stdout is not None
    return process.stdout.readline().strip()


def state(pid: int) -> str:
    """S if the process's main thread is asleep, and T if it is frozen."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]

"""A cluster from `anabranch up`, and ways to run Kafka's tools against it."""

import os
import shlex
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from itertools import takewhile
from pathlib import Path

import pytest

TARGET = Path(__file__).parents[2] / "target"
CLIENTS = TARGET / "kafka-clients"
PROGRAM = os.environ.get("PROGRAM", str(TARGET / "debug/anabranch"))
JAVA = ["java", "-Xmx512m", "-XX:-UsePerfData", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"]
JAVA += ["-Dorg.slf4j.simpleLogger.defaultLogLevel=" + os.environ.get("JAVA_LOG", "error")]


def java(jars: str, main_class: str) -> list[str]:
    return [*JAVA, "-cp", f"{CLIENTS}/{jars}/*", main_class]


def wait_until(holds: Callable[[], bool], limit_s: float = 300) -> None:
    deadline = time.monotonic() + limit_s
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.5)


class Cluster:
    def __init__(
        self, up: subprocess.Popen[str], folder: Path, variables: dict[str, str], brokers: str
    ) -> None:
        self.up, self.folder, self.variables, self.brokers = up, folder, variables, brokers
        self.hosts, self.started = variables["ANABRANCH_CONNECT"], list[subprocess.Popen[bytes]]()

    def run(self, words: str) -> str:
        command, variables = [PROGRAM, *words.split()], os.environ | self.variables
        return subprocess.run(command, env=variables, check=True, stdout=subprocess.PIPE, text=True).stdout

    def tool_command(self, name: str, words: str) -> list[str]:
        return [
            *java("jars", f"org.apache.kafka.tools.{name}"),
            "--bootstrap-server",
            self.brokers,
            *words.split(),
        ]

    def tool(self, name: str, words: str) -> subprocess.CompletedProcess[str]:
        command = self.tool_command(name, words)
        return subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)

    def output(self, name: str, words: str) -> str:
        done = self.tool(name, words)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    def start(self, command: list[str]) -> tuple[subprocess.Popen[bytes], Path]:
        """It is killed when the test ends. Gives the file that has its output, too."""
        log = self.folder / f"output-{len(self.started)}"
        with log.open("wb") as output:
            self.started.append(subprocess.Popen(command, stdout=output, cwd=self.folder))
        return self.started[-1], log

    def start_tool(self, name: str, words: str) -> Path:
        return self.start(self.tool_command(name, words))[1]

    def restart(self, role: str) -> None:
        for node in self.nodes(role):
            os.kill(node, signal.SIGKILL)

    def nodes(self, role: str) -> list[int]:
        children = Path(f"/proc/{self.up.pid}/task").glob("*/children")
        ids = [int(word) for file in children for word in file.read_text().split()]
        return [it for it in ids if Path(f"/proc/{it}/cmdline").read_text().split("\0")[1:2] == [role]]

    @contextmanager
    def faults(self, *streams: str) -> Iterator[list[str]]:
        """Scales the streams, and kills and freezes nodes in turn. `up` restarts those that end."""
        done, struck = threading.Event(), list[str]()

        def strike() -> None:
            while not done.wait(2):
                turn = len(struck)
                for stream in streams:
                    self.run(f"stream scale {stream} {1 + turn * 3 % 8}")
                role, how = [("host", "kill"), ("host", "freeze"), ("controller", "kill")][turn % 3]
                nodes = self.nodes(role)
                victim = nodes[turn // 3 % len(nodes)]
                os.kill(victim, signal.SIGKILL if how == "kill" else signal.SIGSTOP)
                if how == "freeze":
                    time.sleep(4)
                    os.kill(victim, signal.SIGCONT)
                struck.append(f"{how} {role}")

        thread = threading.Thread(target=strike)
        thread.start()
        try:
            yield struck
        finally:
            done.set()
            thread.join()


def run_cluster(folder: Path, *flags: str) -> Iterator[Cluster]:
    (folder / "small.toml").write_text("[log-server]\nbudget = '512MiB'")
    command = [PROGRAM, "up", "--config", "small.toml", "--listen", "127.0.0.1:0", *flags]
    with (
        subprocess.Popen(command, cwd=folder, stdout=subprocess.PIPE, text=True) as up,
        ExitStack() as cleanup,
    ):
        cleanup.callback(up.terminate)
        assert up.stdout
        lines = list(takewhile(lambda it: "stream create" not in it, up.stdout))
        brokers = next(it.split()[-1] for it in lines if it.startswith("Kafka's clients connect to"))
        exports = [word for it in lines if "export " in it for word in shlex.split(it)[1:]]
        variables = dict(it.split("=", 1) for it in exports)
        cluster = Cluster(up, folder, variables, brokers)
        cleanup.callback(lambda: [(it.kill(), it.wait()) for it in cluster.started])
        yield cluster
    subprocess.run(["rm", "-rf", folder / "anabranch-data"], check=True)


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    yield from run_cluster(tmp_path)


@pytest.fixture
def secure_cluster(tmp_path: Path) -> Iterator[Cluster]:
    yield from run_cluster(tmp_path, "--secure")

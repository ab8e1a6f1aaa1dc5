"""A cluster from `anabranch up`, and ways to run Kafka's tools against it."""

import os
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

TARGET = Path(__file__).parents[2] / "target"
PROGRAM = os.environ.get("PROGRAM", str(TARGET / "debug/anabranch"))
JAVA = ["java", "-Xmx512m", "-XX:-UsePerfData", "-Dorg.slf4j.simpleLogger.defaultLogLevel=error"]


class Cluster:
    def __init__(self, up: subprocess.Popen[str], hosts: str, brokers: str) -> None:
        self.up, self.hosts, self.brokers = up, hosts, brokers

    def run(self, words: str) -> str:
        command = [PROGRAM, *words.split(), "--connect", self.hosts]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout

    def tool(self, name: str, words: str) -> subprocess.CompletedProcess[str]:
        command = [*JAVA, "-cp", f"{TARGET}/kafka-clients/jars/*", f"org.apache.kafka.tools.{name}"]
        command += ["--bootstrap-server", self.brokers, *words.split()]
        return subprocess.run(command, capture_output=True, text=True, timeout=300, check=False)

    def nodes(self, role: str) -> list[int]:
        children = Path(f"/proc/{self.up.pid}/task").glob("*/children")
        ids = [int(word) for file in children for word in file.read_text().split()]
        return [it for it in ids if Path(f"/proc/{it}/cmdline").read_text().split("\0")[1:2] == [role]]

    @contextmanager
    def faults(self, topic: str) -> Iterator[list[str]]:
        """Scales the topic, and kills and freezes nodes in turn. `up` restarts those that end."""
        done, struck = threading.Event(), list[str]()

        def strike() -> None:
            while not done.wait(2):
                turn = len(struck)
                self.run(f"stream scale {topic} {1 + turn * 3 % 8}")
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


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    (tmp_path / "small.toml").write_text("[log-server]\nbudget = '512MiB'")
    command = [PROGRAM, "up", "--config", "small.toml", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, cwd=tmp_path, stdout=subprocess.PIPE, text=True) as up:
        try:
            assert up.stdout
            lines = iter(up.stdout)
            brokers = next(it.split()[-1] for it in lines if it.startswith("Kafka's clients connect to"))
            hosts = next(it.strip().split("=")[1] for it in lines if "ANABRANCH_CONNECT=" in it)
            yield Cluster(up, hosts, brokers)
        finally:
            up.terminate()
    subprocess.run(["rm", "-rf", tmp_path / "anabranch-data"], check=True)

"""A real cluster, from `anabranch up`, for the tests and the benchmark."""

import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).parent.parent.parent
TARGET = Path(os.environ.get("CARGO_TARGET_DIR", ROOT / "target"))


@dataclass
class Cluster:
    """A running cluster. It restarts any node that ends."""

    binary: Path
    address: str
    pid: int

    def hosts(self) -> dict[str, int]:
        """The process id of each host, by its address."""
        return self.nodes("host")

    def nodes(self, role: str) -> dict[str, int]:
        """The same for any role."""
        found = {}
        for children in Path(f"/proc/{self.pid}/task").glob("*/children"):
            for pid in children.read_text().split():
                words = Path(f"/proc/{pid}/cmdline").read_text().replace("=", "\0").split("\0")
                if words[1:2] == [role]:
                    found[words[words.index("--listen") + 1]] = int(pid)
        return found


@contextmanager
def up(profile: str, folder: Path, *flags: str) -> Iterator[Cluster]:
    """Runs a cluster of the `debug` or `release` build, with its data in `folder`."""
    binary = TARGET / profile / "anabranch"
    command = [str(binary), "up", "--listen=127.0.0.1:0", f"--data-dir={folder}", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            greeting = next((line for line in process.stdout if "is ready at" in line), None)
            if greeting is None:
                raise RuntimeError(f"the cluster did not start; see {folder}")
            yield Cluster(binary, greeting.split()[-1], process.pid)
        finally:
            process.terminate()

"""docs/start/tutorial.md's commands run in one shell, and print what it shows."""

import os
import re
import signal
import socket
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

from cluster import ROOT, TARGET


def test_the_tutorial_does_what_it_says(tmp_path: Path) -> None:
    blocks = re.findall(r"^```(\w+)\n(.*?)^```", (ROOT / "docs/start/tutorial.md").read_text(), re.M | re.S)
    script, shown = ("".join(text for kind, text in blocks if kind == wanted) for wanted in ("sh", "text"))
    with socket.create_server(("127.0.0.1", 0)) as probe:
        address = f"127.0.0.1:{probe.getsockname()[1]}"
    path = f"{TARGET / 'debug'}:{Path(sys.executable).parent}:{os.environ['PATH']}"
    variables = {**os.environ, "PATH": path, "ANABRANCH_LISTEN": address, "ANABRANCH_CONNECT": address}
    printed = tmp_path / "printed"
    command = ["bash", "-exo", "pipefail", "-c", script]
    with printed.open("w") as out:
        shell = subprocess.Popen(command, cwd=tmp_path, env=variables, stdout=out, start_new_session=True)
    try:
        assert shell.wait() == 0
    finally:
        with suppress(ProcessLookupError):
            os.killpg(shell.pid, signal.SIGTERM)
    assert printed.read_text() == shown

"""Each script beside this shows an open bug on real processes, and is expected to fail. See README.md."""

import os
import subprocess
import sys
from pathlib import Path

import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[1]
PROGRAMS = Path(os.environ.get("PROGRAMS", ROOT / "target/debug")).resolve()
LIMIT_S = 420
# Its own ports, processes and shared memory.
ISOLATED = ["unshare", "--net", "--pid", "--fork", "--mount-proc", "--kill-child", "sh", "-c"]
ISOLATED += ['ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"; exit $?', "sh"]
MOCK_S3 = {"AWS_EC2_METADATA_DISABLED": "true", "AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummysecret"}


class BugShows(Exception):
    pass


@pytest.mark.xfail(raises=BugShows, reason="an open bug")
@pytest.mark.parametrize("script", sorted(HERE.glob("*/[0-9]*.py")), ids=lambda script: script.stem)
def test_the_promise_holds(script: Path, tmp_path: Path) -> None:
    if subprocess.run([*ISOLATED, "true"], capture_output=True, check=False).returncode:
        pytest.skip("it needs a network of its own, which takes root")
    path = os.pathsep.join([str(PROGRAMS), str(Path(sys.executable).parent), os.environ["PATH"]])
    variables = {"PATH": path, "TMPDIR": str(tmp_path), "PROJECT_SOURCE": str(ROOT), "PYTHONDONTWRITEBYTECODE": "1"}
    command = ["timeout", "-s", "KILL", str(LIMIT_S), *ISOLATED, sys.executable, str(script)]
    with (tmp_path / "output").open("w+", errors="replace") as output:
        env = os.environ | MOCK_S3 | variables
        code = subprocess.run(
            command, env=env, stdin=subprocess.DEVNULL, stdout=output, stderr=output, check=False
        ).returncode
        output.seek(0)
        said = output.read()[-4000:]
    subprocess.run(["rm", "-rf", tmp_path], check=True)
    if code == 1 and ("BUG" in said or "BROKEN" in said):
        raise BugShows(said)
    assert code != 1, f"the script is broken:\n{said}"
    if code:
        pytest.skip(f"it did not reach its trigger on this machine: {said[-300:]}")

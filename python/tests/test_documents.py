"""The examples in each page, run in order as one program. They check their own results."""

import re
import subprocess
import sys
from pathlib import Path

import pytest
from cluster import ROOT, Cluster


@pytest.mark.parametrize(
    "page", ["README.md", "docs/guides/python.md", "docs/guides/replay.md", "docs/guides/state.md"]
)
def test_the_examples_run(own_cluster: Cluster, tmp_path: Path, page: str) -> None:
    examples = re.findall(r"```python\n(.*?)```", (ROOT / page).read_text(), re.DOTALL)
    assert examples
    program = tmp_path / "examples.py"
    program.write_text("\n".join(examples).replace("localhost:7400", own_cluster.address))
    subprocess.run([sys.executable, program], cwd=tmp_path, check=True)

"""Makes the package's `blocking.py` from `aio.py`, so that the two cannot differ. Run it after an edit."""

import re
import subprocess
import sys
from pathlib import Path

PACKAGE = Path(__file__).parent.parent / "anabranch"
RULES = {
    r'\A""".*': '"""The client, blocking. Do not edit: `tools/blocking.py` makes this file from `aio.py`."""',
    r".*asyncio.*\n": "",
    r"from \._loop import Queued, wait\n": "",
    r"import Event\n": "import Call, Event\n",
    r"Coroutine\[Any, Any, (\w+)\]": r"\1",
    r"return Queued\(": "Call.wait(",
    r"asynccontextmanager": "contextmanager",
    r"await wait\(": "Call.wait(",
    r"\(await (self\._open\(\w+\))\)": r"\1",
    r"async |await |AsyncIterator, |Coroutine, ": "",
    r"Async(Iterator|Iteration)": r"\1",
    r"__a(enter|exit|iter|next)__": r"__\1__",
}


def blocking() -> str:
    """What `blocking.py` should hold."""
    text = (PACKAGE / "aio.py").read_text()
    for pattern, replacement in RULES.items():
        text = re.sub(pattern, replacement, text)
    ruff = [sys.executable, "-m", "ruff", "format", "--stdin-filename", str(PACKAGE / "blocking.py")]
    return subprocess.check_output(ruff, input=text, text=True)


if __name__ == "__main__":
    (PACKAGE / "blocking.py").write_text(blocking())

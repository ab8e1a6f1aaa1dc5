"""A client that is kept waiting says so, with Python's default logging."""

import os
import signal
import subprocess
import sys
import textwrap

from cluster import Cluster


def test_a_parent_and_its_forked_child_each_say_that_there_is_no_quorum_and_when_it_is_back(
    own_cluster: Cluster,
) -> None:
    code = f"""
        import anabranch, asyncio, os, sys, threading
        from anabranch import aio

        # The client's own thread logs the end of a wait just after it has woken the program.
        ended = threading.Event()
        anabranch._log._logger.addFilter(lambda it: 'no longer' in it.getMessage() and ended.set() or True)

        def wait_for_the_outage():
            os.write(1, b'ready\\n')
            os.read(0, 1)

        async def write():
            async with await (await aio.connect('{own_cluster.address}')).writer('s') as writer:
                wait_for_the_outage()
                await writer.write('key', 'child')

        client = anabranch.connect('{own_cluster.address}')
        client.create_stream('s')
        if os.fork() == 0:
            anabranch._log._logger.addFilter(lambda it: setattr(it, 'msg', 'child: %s') or True)
            asyncio.run(write())
            sys.exit(not ended.wait(60))
        with client.writer('s') as writer:
            wait_for_the_outage()
            writer.write('key', 'parent')
        assert ended.wait(60) and os.wait()[1] == 0
    """
    command, pipe = [sys.executable, "-Ic", textwrap.dedent(code)], subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=pipe, text=True) as process:
        assert process.stdin and process.stdout and process.stderr
        assert [process.stdout.readline() for _ in range(2)] == ["ready\n"] * 2
        log_servers = own_cluster.nodes("log-server").values()
        try:
            for pid in log_servers:
                os.kill(pid, signal.SIGSTOP)
            process.stdin.close()
            first = sorted(process.stderr.readline() for _ in range(2))
        finally:
            for pid in log_servers:
                os.kill(pid, signal.SIGCONT)
        last = sorted(line for line in process.stderr if "no longer" in line)
    assert process.returncode == 0
    for who, began, ended in zip(["child: ", ""], first, last, strict=True):
        assert began.startswith(f"{who}waiting for writes") and "no quorum" in began
        assert ended.startswith(f"{who}no longer waiting for writes")

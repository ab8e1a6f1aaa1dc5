"""Living in a Python process: signals, the GIL, forks and exits."""

import signal

import pytest
from cluster import Cluster
from conftest import Python, fill, line, numbers, state, wait_until

from anabranch import Client

WAITS = {
    "reader": "client.reader('{stream}').read()",
    "stage": "list(client.stage('{stream}', source='{stream}'))",
    "commit": "txn = client.transaction(timeout=600); part = client.join_transaction(txn.id); txn.commit()",
}


@pytest.mark.parametrize("name", WAITS)
def test_ctrl_c_ends_a_wait_during_which_other_threads_run(name: str, stream: str, python: Python) -> None:
    process = python(f"""
        import signal, sys, threading, time
        signal.signal(signal.SIGINT, signal.default_int_handler)
        main = threading.get_ident()

        def watch():
            while sys._current_frames()[main].f_code.co_name not in ('read', '__iter__', 'commit'):
                time.sleep(0.01)
            print('waiting')

        threading.Thread(target=watch).start()
        try:
            {WAITS[name].format(stream=stream)}
        except KeyboardInterrupt:
            print('interrupted')
    """)
    assert line(process) == "waiting"
    wait_until(lambda: state(process.pid) == "S")
    process.send_signal(signal.SIGINT)
    assert (line(process), process.wait()) == ("interrupted", 0)


def test_a_forked_child_must_connect_again_and_leaves_its_parent_unharmed(
    cluster: Cluster, client: Client, stream: str, output: str, python: Python
) -> None:
    fill(client, stream, range(1))
    process = python(f"""
        import os, sys
        stage = client.stage('{stream}', source='{stream}')
        for batch in stage:
            batch.write('{output}', 'key', '1')
            if os.fork() == 0:
                try:
                    batch.write('{output}', 'key', '-1')
                except anabranch.ForkedError:
                    anabranch.connect('{cluster.address}').writer('{output}').write('key', '0').wait()
                sys.exit()
            assert os.wait()[1] == 0
            for event in batch:
                batch.write('{output}', 'key', '2')
            stage.stop()
    """)
    assert process.wait() == 0
    assert numbers(client, output) == [0, 1, 2]


def test_a_process_exits_cleanly_while_its_daemon_threads_wait(stream: str, python: Python) -> None:
    process = python(f"""
        import threading
        reader, writer = client.reader('{stream}'), client.writer('{stream}')
        threading.Thread(target=lambda: list(reader), daemon=True).start()
        threading.Thread(target=lambda: [writer.write('key', '0') for _ in iter(int, 1)], daemon=True).start()
        writer.write('key', '0').wait()
    """)
    assert process.wait() == 0

"""Today's build opens what the real releases stored. Each one's make_site.py in formats/fixtures wrote it."""

import json
import shutil
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

import pytest
from cluster import ROOT, TARGET, up
from conftest import line, wait_until

import anabranch

PROGRAM = TARGET / "debug/anabranch"
YEAR_2100 = 4_102_444_800
BACKUP_VERSION = 4
# Its formats are still written until the upgrade is finalised.
LAST_RELEASE = "0.4.0"
UNLOCKED = ("--names-never-reused", "--keep-tokens")


@pytest.fixture(autouse=True, params=["0.2.0", "0.3.0", "0.4.0"])
def site(request: pytest.FixtureRequest, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[str]:
    """Gives the release."""
    monkeypatch.chdir(tmp_path)
    subprocess.run(["tar", "-xJf", ROOT / f"formats/fixtures/{request.param}/site.tar.xz"], check=True)
    yield request.param
    shutil.rmtree(tmp_path)


@contextmanager
def connected(folder: str, address: str) -> Iterator[anabranch.Client]:
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("ANABRANCH_CA", str(next(Path(folder, "certs").rglob("ca.pem"))))
        patch.setenv("ANABRANCH_TOKEN", Path("cluster/admin.token").read_text().strip())
        patch.setenv("ANABRANCH_CONNECT", address)
        yield anabranch.connect(address)


@contextmanager
def running(folder: str, *flags: str) -> Iterator[anabranch.Client]:
    with (
        up("debug", Path(folder), "--secure", "--hosts=2", "--config=small.toml", *flags) as cluster,
        connected(folder, cluster.address) as client,
    ):
        yield client


def command(*words: str) -> str:
    return subprocess.check_output([PROGRAM, *words], text=True)


@contextmanager
def deployed(
    folder: str, from_backup: str | None = None, *, upgrades: bool = False
) -> Iterator[anabranch.Client]:
    """Takes the runbook's steps, and kills the nodes at the end. Hosts have the defaults, unlike in `up`."""
    command("certs", f"{folder}/certs", "127.0.0.1")
    certs = f"--certs={folder}/certs/127.0.0.1"
    with ExitStack() as nodes:

        def start(role: str, index: int, *flags: str) -> str:
            words = [str(PROGRAM), role, "--listen=127.0.0.1:0", "--config=small.toml", certs, *flags]
            if role in ["registry", "file-store", "log-server"]:
                words.append(f"--data-dir={folder}/{role}-{index}")
            if role in ["log-server", "controller", "host"]:
                words += [f"--name={role}-{index}", f"--machine=machine-{index}", registry]
            node = nodes.enter_context(subprocess.Popen(words, stdout=subprocess.PIPE, text=True))
            nodes.callback(node.kill)
            return line(node).removeprefix("listening on ")

        registry = f"--registry={start('registry', 0)}"
        storage = f"--long-term=file-store://{start('file-store', 0)}"
        if upgrades:
            command("upgrade", registry, certs)
        for index in range(3):
            start("log-server", index)
        start("controller", 0)
        hosts = ",".join(start("host", index, storage) for index in range(2))
        if from_backup:
            command("restore", from_backup, registry, storage, certs, *UNLOCKED)
        # The folder is a copy.
        command("node", "claim-storage", registry, certs)
        with connected(folder, hosts) as client:
            yield client


def containers_of(stream: str) -> set[int]:
    return {it["container"] for it in json.loads(command("stream", "describe", stream, "--json"))["active"]}


def told(what: str) -> Any:
    return json.loads(Path("expected.json").read_text())[what]


def check(client: anabranch.Client, last: int) -> None:
    """The payments up to `last` have been written, and added to the balances."""
    events = list(client.reader("payments", until="tail"))
    assert {it.data.decode(): it.id for it in events if int(it.data) <= 100} == told("ids")
    for start in [told("cut"), told("position")]:
        rest = client.reader("payments", start=start, until="tail")
        assert sorted(int(it.data) for it in rest) == list(range(51, last + 1))
    for card in range(10):
        key, amounts = f"card-{card}".encode(), list(range(card or 10, last + 1, 10))
        assert [int(it.data) for it in events if it.key == key] == amounts
        state = client.state_of("balances", key)
        assert state is not None
        assert (state.value, list(state.timers)) == (b"%d" % sum(amounts), [YEAR_2100])
    assert len(list(client.reader("balances", until="tail"))) == last
    table = {it.key: int(it.data) for it in client.reader("table", until="tail")}
    assert sorted(table.values()) == list(range(39_990, 40_000))


def go_on(client: anabranch.Client, last: int) -> None:
    """The named writer sends all again with ten more, and the stage and the sink take only the new ones."""
    with client.named_writer("payments", "till") as till:
        for number in range(1, last + 1):
            till.write(number, f"card-{number % 10}", str(number))
    stage, seen = client.stage("balances", source="payments"), 0
    for batch in stage:
        for event in batch:
            batch.state[event.key] = str(int(batch.state[event.key]) + int(event.data))
            batch.write("balances", key=event.key, data=batch.state[event.key])
            seen += 1
        if seen >= 10:
            stage.stop()
    sunk: list[int] = []
    sink, rows = client.sink("ledger", source="payments"), told("sink")
    for turn in sink:
        events, positions = turn.advance([rows.get(str(slot), "") for slot in turn.slots])
        rows.update(zip(map(str, turn.slots), positions, strict=True))
        sunk += [int(it.data) for it in events]
        if len(sunk) >= last - 100:
            sink.stop()
    assert sorted(sunk) == list(range(101, last + 1))
    check(client, last)


def back_up(location: str) -> set[int]:
    """Gives the versions of the indexes that it adds."""
    before = set(Path(location).rglob("*index-*"))
    command("backup", f"--to={location}")
    return {file.read_bytes()[0] for file in set(Path(location).rglob("*index-*")) - before}


def test_a_killed_cluster_is_whole_and_its_backups_go_on_at_the_same_locations(site: str) -> None:
    with running("cluster") as client:
        check(client, 100)
        go_on(client, 110)
        assert back_up("backup") == {BACKUP_VERSION - (site == LAST_RELEASE)}
    with running("cluster", "--finalise") as client:
        client.commit(told("transaction"), participants=1)
        client.wait_until_readable(told("transaction"))
        assert [it.data for it in client.reader("pending", until="tail")] == [b"undecided"]
        go_on(client, 120)
        assert back_up("standby") == {BACKUP_VERSION}
    for location, last in [("backup", 110), ("standby", 120)]:
        with running(f"from-{location}", f"--from-backup={location}", *UNLOCKED) as client:
            check(client, last)


def test_a_killed_cluster_is_whole_while_its_segments_move_to_the_containers_that_hosts_gain(
    site: str,
) -> None:
    with deployed("cluster", upgrades=site != LAST_RELEASE) as client:
        check(client, 100)
        go_on(client, 110)
        # The release had containers 0 and 1.
        wait_until(lambda: all(max(containers_of(it)) > 1 for it in ["payments", "balances", "table"]))
        go_on(client, 120)
    with deployed("cluster", upgrades=site != LAST_RELEASE) as client:
        client.commit(told("transaction"), participants=1)
        assert [it.data for it in client.reader("pending", until="tail")] == [b"undecided"]
        go_on(client, 130)
        back_up("backup")
    with deployed("restored", from_backup="backup") as client:
        check(client, 130)


@pytest.mark.parametrize("location", ["backup", "standby"])
def test_the_releases_backups_are_restored_to_hosts_with_their_defaults(location: str) -> None:
    with deployed("restored", from_backup=location) as client:
        check(client, 100)
        go_on(client, 110)


@pytest.mark.parametrize("location", ["backup", "standby"])
def test_the_releases_backups_are_restored(location: str) -> None:
    with running("restored", f"--from-backup={location}", *UNLOCKED) as client:
        check(client, 100)
        go_on(client, 110)


@pytest.mark.parametrize("site", ["0.3.0", "0.4.0"], indirect=True)
@pytest.mark.parametrize("flags", [["cluster"], ["restored", "--from-backup=backup", "--keep-tokens"]])
def test_a_writers_generation_and_the_gaps_between_its_numbers_are_kept(flags: list[str]) -> None:
    with running(*flags) as client:
        with client.named_writer("payments", "till", generation=told("generation")) as till:
            till.write(100, "card-0", "100")
        check(client, 100)
        client.unlock_writer("orders", "scattered")
        with client.named_writer("orders", "scattered") as scattered:
            for number in range(1, 41):
                scattered.write(number * number, "key", str(number * number))
        assert [int(it.data) for it in client.reader("orders", until="tail")] == [n * n for n in range(1, 41)]


def test_a_later_use_of_a_name_is_not_taken_for_one_that_began_under_the_release() -> None:
    with running("restored", "--from-backup=backup", "--keep-tokens") as client:
        with pytest.raises(anabranch.WriterLockedError, match="unlock_writer"):
            client.named_writer("payments", "till")
        client.unlock_writer("payments", "till")
        go_on(client, 110)


def standby_indexes() -> set[Path]:
    """A file has `#` and a number after its name until it is whole."""
    return {path for path in Path("standby").rglob("*index-*-standby-*") if "#" not in path.name}


def test_a_standby_goes_on_at_the_releases_location_through_restarts_and_each_stage_is_restored(
    site: str,
) -> None:
    with socket.create_server(("127.0.0.1", 0)) as probe:
        listen = f"--listen=127.0.0.2:{probe.getsockname()[1]}"
    follow = [str(PROGRAM), "backup", "--follow", "--to=standby"]
    with ExitStack() as stack:
        standby = None
        for last in [110, 120, 130]:
            is_finalised = site != LAST_RELEASE or last > 110
            with running("cluster", listen, *["--finalise"] * (last == 120)) as client:
                if standby is None:
                    standby = stack.enter_context(subprocess.Popen(follow))
                    stack.callback(standby.kill)
                go_on(client, last)
                # The first may have been under way already.
                before, new = standby_indexes(), set[Path]()
                while len(new) < 3:
                    assert standby.poll() is None
                    time.sleep(0.1)
                    new = standby_indexes() - before
            assert sorted(new)[1].read_bytes()[0] == BACKUP_VERSION - (not is_finalised)
            with running(f"from-{last}", "--from-backup=standby", *UNLOCKED) as client:
                check(client, last)

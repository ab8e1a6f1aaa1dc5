"""A reader with a backlog has seen events that the backup lacks."""

import subprocess
from pathlib import Path

import pytest
from cluster import TARGET, up

import anabranch


def write(client: anabranch.Client, numbers: range) -> None:
    with client.writer("payments") as writer:
        for number in numbers:
            writer.write(key=str(number), data=str(number))


def test_a_rewound_position_keeps_its_backlog(tmp_path: Path) -> None:
    with up("debug", tmp_path / "old") as old:
        client = anabranch.connect(old.address)
        client.create_stream("payments")
        behind = anabranch.divide_position(client.cut("payments"), 2)[0]
        write(client, range(50))
        backlog = sorted(it.data for it in client.reader("payments", share=(0, 2), until="tail"))
        back_up = ["backup", "--to", str(tmp_path / "backups"), "--connect", old.address]
        subprocess.run([TARGET / "debug/anabranch", *back_up], check=True)
        write(client, range(50, 100))
        position = anabranch.join_positions([behind, anabranch.divide_position(client.cut("payments"), 2)[1]])

    with up("debug", tmp_path / "new", f"--from-backup={tmp_path / 'backups'}") as new:
        client = anabranch.connect(new.address)
        with pytest.raises(anabranch.RefusedError, match="rewind_position"):
            client.reader("payments", start=position)
        rest = client.reader("payments", start=client.rewind_position(position), until="tail")
        assert sorted(it.data for it in rest) == backlog != []

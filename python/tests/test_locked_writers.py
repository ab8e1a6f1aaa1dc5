"""A restore locks the names that its backup has."""

import asyncio
import subprocess
from pathlib import Path

import pytest
from cluster import TARGET, up

import anabranch
from anabranch import aio


def test_a_locked_name_is_replayed_by_generation_or_unlocked_or_forced(tmp_path: Path) -> None:
    generations = {}
    with up("debug", tmp_path / "old") as old:
        client = anabranch.connect(old.address)
        client.create_stream("payments")
        for name in ["kept", "unlocked", "forced"]:
            with client.named_writer("payments", name) as till:
                till.write(1, name, f"{name} before")
                generations[name] = till.generation
        back_up = ["backup", "--to", str(tmp_path / "backups"), "--connect", old.address]
        subprocess.run([TARGET / "debug/anabranch", *back_up], check=True)

    with up("debug", tmp_path / "new", f"--from-backup={tmp_path / 'backups'}") as new:
        client = anabranch.connect(new.address)
        for name, generation in generations.items():
            with pytest.raises(anabranch.WriterLockedError, match="unlock_writer"):
                client.named_writer("payments", name)
            with pytest.raises(anabranch.WriterLockedError, match="force"):
                client.forget_writer("payments", name, generation=generation)

        async def lift() -> None:
            client = await aio.connect(new.address)
            await client.unlock_writer("payments", "unlocked")
            await client.forget_writer("payments", "forced", force=True)

        asyncio.run(lift())
        for name in generations:
            given = generations[name] if name == "kept" else None
            with client.named_writer("payments", name, generation=given) as till:
                till.write(1, name, f"{name} after")
        client.forget_writer("payments", "kept", generation=generations["kept"])
        stored = {it.data for it in client.reader("payments", until="tail")}
        assert stored == {b"kept before", b"unlocked before", b"forced before", b"forced after"}

"""A secure cluster needs its certificate authority and a token."""

import asyncio
import json
import subprocess
from pathlib import Path

import pytest
from cluster import Cluster
from conftest import fill, new_stream, numbers

import anabranch
import anabranch.aio


def test_a_token_has_only_its_rights(
    secure_cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    address, ca = secure_cluster.address, tmp_path / "certs" / "ca.pem"
    with pytest.raises(anabranch.DeniedError, match="the cluster is secure"):
        anabranch.connect(address)

    monkeypatch.setenv("ANABRANCH_CA", str(ca))
    monkeypatch.setenv("ANABRANCH_TOKEN_FILE", str(tmp_path / "admin.token"))
    admin = anabranch.connect(address)
    stream = new_stream(admin)
    fill(admin, stream, range(3))
    create = [str(secure_cluster.binary), "token", "create", "ann", "--read=s-*", f"--connect={address}"]
    token = subprocess.check_output(create, text=True)

    monkeypatch.delenv("ANABRANCH_CA")
    reader = anabranch.connect(address, ca=ca, token=token)
    assert numbers(reader, stream) == [0, 1, 2]
    with pytest.raises(anabranch.DeniedError, match="lacks the admin right"):
        new_stream(reader)
    with pytest.raises(anabranch.DeniedError, match="unknown"):
        asyncio.run(anabranch.aio.connect(address, ca=ca, token="anb_" + "0" * 64))


def test_a_client_goes_on_when_its_tokens_file_is_replaced_and_the_old_token_is_revoked(
    secure_cluster: Cluster, tmp_path: Path
) -> None:
    def command(*words: str) -> dict[str, str]:
        as_node = [f"--connect={secure_cluster.address}", f"--certs={tmp_path / 'certs' / 'localhost'}"]
        printed = subprocess.check_output([str(secure_cluster.binary), "token", *words, "--json", *as_node])
        return dict(json.loads(printed))

    old, new = (command("create", "ann", "--admin=s-*") for _ in range(2))
    file = tmp_path / "ann.token"
    file.write_text(old["token"])
    client = anabranch.connect(secure_cluster.address, ca=tmp_path / "certs" / "ca.pem", token_file=file)
    stream = new_stream(client)
    fill(client, stream, range(3))
    file.write_text(new["token"])
    command("revoke", old["id"])
    fill(client, stream, range(3, 6))
    assert numbers(client, stream) == list(range(6))

"""A secure cluster needs its certificate authority and a token."""

import asyncio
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

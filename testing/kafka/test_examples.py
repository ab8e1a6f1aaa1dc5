"""The fraud pipeline in examples/kafka, for Kafka Streams and for Flink. Every result is worked out again here."""

import json
import subprocess
import time
from collections import Counter, defaultdict
from copy import copy
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import OFFSET_BEGINNING, KafkaError, TopicPartition
from confluent_kafka.admin import AdminClient
from conftest import Cluster, java, wait_until
from test_clients import consumer
from test_connect import free_port, start_kafka
from test_transactions import COORDINATORS, running

JARS = "fraud"
PARTITIONS = 4
WINDOW_MS = 10_000
MAX_RISK = 90

Payments = dict[str, list[dict[str, Any]]]


def read_so_far(cluster: Cluster, topic: str) -> list[Any]:
    """A partition that keeps growing may never report its end, so it is read only up to a record made after now."""
    reader, records, ended, now_ms = consumer(cluster), [], set(), time.time() * 1000
    reader.assign([TopicPartition(topic, it, OFFSET_BEGINNING) for it in range(PARTITIONS)])
    while len(ended) < PARTITIONS:
        record = reader.poll(120)
        assert record is not None
        assert not record.error() or record.error().code() == KafkaError._PARTITION_EOF
        if record.error() or record.timestamp()[1] > now_ms:
            ended.add(record.partition())
        records += [] if record.error() else [record]
    reader.close()
    return records


def expected(cluster: Cluster, before_ms: float = float("inf")) -> Payments:
    risks = {it.key().decode(): int(it.value()) for it in read_so_far(cluster, "merchants")}
    cards: Payments = defaultdict(list)
    windows, balances = Counter[tuple[str, int]](), Counter[str]()
    for record in read_so_far(cluster, "payments"):
        payment, at_ms = json.loads(record.value()), record.timestamp()[1]
        card, cents = payment["card"], payment["cents"]
        earlier = windows[card, at_ms // WINDOW_MS]
        windows[card, at_ms // WINDOW_MS] += 1
        risk = cents // 400 + risks[payment["merchant"]] + 10 * earlier
        balances[card] += cents if risk <= MAX_RISK else 0
        if at_ms < before_ms:
            cards[card].append(payment | {"earlier": earlier, "risk": risk, "balanceCents": balances[card]})
    return cards


def settled(cluster: Cluster) -> Payments:
    cards: Payments = defaultdict(list)
    for record in read_so_far(cluster, "settled"):
        cards[record.key().decode()].append(json.loads(record.value()))
    return cards


def await_payments(cluster: Cluster) -> None:
    admin = AdminClient({"bootstrap.servers": cluster.brokers})
    wait_until(lambda: {"payments", "settled"} <= admin.list_topics(timeout=120).topics.keys())
    wait_until(lambda: bool(read_so_far(cluster, "payments")))


def await_settled_until_now(cluster: Cluster, job: subprocess.Popen[bytes]) -> None:
    due = expected(cluster, time.time() * 1000)

    def has_all() -> bool:
        assert job.poll() is None
        found = settled(cluster)
        return all(len(found[card]) >= len(payments) for card, payments in due.items())

    wait_until(has_all)


def require_exact(cluster: Cluster) -> None:
    found, due = settled(cluster), expected(cluster)
    for card, payments in found.items():
        assert payments == due[card][: len(payments)]
    risks = [it["risk"] for payments in found.values() for it in payments]
    assert len(risks) > 1000 and min(risks) <= MAX_RISK < max(risks)


@pytest.mark.parametrize("job", ["WithStreams", "WithFlink"])
def test_the_fraud_pipeline_is_exact_through_faults_and_its_own_crashes(
    cluster: Cluster, tmp_path: Path, job: str
) -> None:
    def arguments(turn: int) -> str:
        if job == "WithStreams":
            # It has lost its disk, and so restores its state from the changelogs.
            return str(tmp_path / f"state-{turn}")
        checkpoints = sorted(tmp_path.glob("*/chk-*/_metadata"), key=lambda it: int(it.parent.name[4:]))
        return f"{tmp_path} {checkpoints[-1].parent if turn else ''}"

    with running(JARS, f"fraud.Terminals {cluster.brokers}", tmp_path / "terminals.log"):
        await_payments(cluster)
        with cluster.faults("payments", "settled", COORDINATORS) as struck:
            for turn in range(3):
                words = f"fraud.{job} {cluster.brokers} {arguments(turn)}"
                with running(JARS, words, tmp_path / "job.log") as process:
                    await_settled_until_now(cluster, process)
    assert len(struck) >= 3
    require_exact(cluster)
    for payments in settled(cluster).values():
        assert [it["number"] for it in payments] == list(range(1, len(payments) + 1))


def test_a_running_streams_application_moves_over_from_kafka_as_the_guide_says(
    cluster: Cluster, tmp_path: Path
) -> None:
    def is_mirrored() -> bool:
        words = [kafka.brokers, cluster.brokers, "fraud", "payments|merchants|settled|fraud-.*-changelog"]
        return subprocess.run([*java(JARS, "migration.IsMirrored"), *words], check=False).returncode == 0

    kafka = copy(cluster)
    kafka.brokers = start_kafka(cluster, tmp_path)
    settings = (Path(__file__).parents[2] / "examples/kafka/mirror.properties").read_text()
    for example, own in [
        ("19092", kafka.brokers),
        ("9092", cluster.brokers),
        ("8083", f"127.0.0.1:{free_port()}"),
    ]:
        settings = settings.replace(f"localhost:{example}", own)
    (tmp_path / "mirror.properties").write_text(settings)
    mirror = f"org.apache.kafka.connect.mirror.MirrorMaker {tmp_path}/mirror.properties --clusters new"

    with running("connect-jars", mirror, tmp_path / "mirror.log"):
        with running(JARS, f"fraud.Terminals {kafka.brokers}", tmp_path / "terminals.log") as terminals:
            await_payments(kafka)
            with running(
                JARS, f"fraud.WithStreams {kafka.brokers} {tmp_path}/old", tmp_path / "old.log"
            ) as job:
                wait_until(lambda: "settled" in cluster.run("stream list") and len(settled(cluster)) > 100)
                assert not is_mirrored()
                terminals.kill()
                terminals.wait()
                await_settled_until_now(kafka, job)
                job.terminate()
                job.wait(120)
        wait_until(is_mirrored)
    moved = sum(map(len, settled(cluster).values()))
    with (
        running(JARS, f"fraud.WithStreams {cluster.brokers} {tmp_path}/new", tmp_path / "new.log"),
        running(JARS, f"fraud.Terminals {cluster.brokers}", tmp_path / "terminals.log"),
    ):
        wait_until(lambda: sum(map(len, settled(cluster).values())) > moved + 1000)
    found = settled(cluster)
    assert all(found[card][: len(before)] == before for card, before in settled(kafka).items())
    require_exact(cluster)

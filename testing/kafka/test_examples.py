"""The programs in examples/kafka: the fraud pipeline, whose every result is worked out again here, and the migration's check."""

import json
import subprocess
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from copy import copy
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from conftest import Cluster, java, run_cluster, wait_until
from test_clients import consumer
from test_connect import free_port, start_kafka, write_settings
from test_transactions import COORDINATORS, running, transactional

JARS = "fraud"
PARTITIONS = 4
WINDOW_MS = 10_000
MAX_RISK = 90
MIRRORED = ["It is mirrored."]
COMPACT = {"cleanup.policy": "compact"}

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


@pytest.fixture
def kafka(cluster: Cluster, tmp_path: Path) -> Cluster:
    kafka = copy(cluster)
    kafka.brokers = start_kafka(cluster, tmp_path)
    return kafka


def mirrormaker(kafka: Cluster, cluster: Cluster) -> str:
    """Its class and arguments, with the guide's own settings."""
    settings = (Path(__file__).parents[2] / "examples/kafka/mirror.properties").read_text()
    for example, own in [
        ("19092", kafka.brokers),
        ("9092", cluster.brokers),
        ("8083", f"127.0.0.1:{free_port()}"),
    ]:
        settings = settings.replace(f"localhost:{example}", own)
    (cluster.folder / "mirror.properties").write_text(settings)
    return f"org.apache.kafka.connect.mirror.MirrorMaker {cluster.folder}/mirror.properties --clusters new"


def check(old: Cluster, new: Cluster, words: str) -> list[str]:
    """The lines that IsMirrored prints."""
    command = [*java(JARS, "migration.IsMirrored"), old.brokers, new.brokers, *words.split()]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=300, check=False)
    print(done.stdout)
    assert (done.returncode == 0) == done.stdout.endswith(" mirrored.\n")
    return done.stdout.splitlines()


def test_a_running_streams_application_moves_over_from_kafka_as_the_guide_says(
    kafka: Cluster, cluster: Cluster, tmp_path: Path
) -> None:
    def is_mirrored() -> bool:
        return check(kafka, cluster, "fraud payments|merchants|settled|fraud-.*-changelog") == MIRRORED

    mirror = mirrormaker(kafka, cluster)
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


class Topics:
    """Fills a cluster by hand. A record is written as `key=value`, and a tombstone as `key=`."""

    def __init__(self, cluster: Cluster, security: dict[str, str] | None = None) -> None:
        self.settings = {"bootstrap.servers": cluster.brokers, **(security or {})}
        self.admin = AdminClient(self.settings)
        self.producer = Producer({"enable.idempotence": True, **self.settings})

    def create(
        self,
        name: str,
        records: str,
        config: dict[str, str] | None = None,
        partitions: int = 1,
        time_ms: int = 0,
    ) -> None:
        topic = NewTopic(name, partitions, 1, config=config or {})
        self.admin.create_topics([topic], request_timeout=120)[name].result()
        self.write(name, records, time_ms=time_ms)

    def write(self, topic: str, records: str, partition: int = 0, time_ms: int = 0) -> None:
        for record in records.split():
            key, value = record.split("=")
            self.producer.produce(topic, value or None, key, partition, timestamp=time_ms)
        assert self.producer.flush(120) == 0

    def expire(self, topic: str, before: int, partition: int = 0) -> None:
        for deleted in self.admin.delete_records([TopicPartition(topic, partition, before)]).values():
            deleted.result()

    def commit(self, group: str, topic: str, *offsets: int) -> None:
        member = Consumer({"group.id": group, **self.settings})
        member.commit(offsets=[TopicPartition(topic, *it) for it in enumerate(offsets)], asynchronous=False)
        member.close()


def test_the_check_reports_each_record_offset_and_setting_that_differs(
    kafka: Cluster, cluster: Cluster
) -> None:
    def both(name: str, ours: str, theirs: str, config: dict[str, str] | None = None) -> None:
        old.create(name, ours, config, time_ms=now_ms)
        new.create(name, theirs, config, time_ms=now_ms)

    old, new, now_ms = Topics(kafka), Topics(cluster), int(time.time() * 1000) - 1000
    many = " ".join(f"k={it}" for it in range(3000))
    both("ok-long", many, many)
    both("ok-expired-in-kafka", "a=1 a=1 a=1", "a=1 a=1 a=1")
    old.expire("ok-expired-in-kafka", 1)
    both("ok-compacted", "a=1 a=2 b=1", "c=1 a=2 c= b=1", COMPACT)
    both("ok-old-tombstone", "a=1 b=1 b=", "a=1", COMPACT | {"delete.retention.ms": "1"})
    both("ok-over-its-bytes", "a=1 b=1", "a=1 b=1", {"retention.bytes": "100"})
    new.expire("ok-over-its-bytes", 1)
    # Kafka keeps an old record for as long as its file has a recent one.
    for side in old, new:
        side.create("ok-expired-in-the-mirror", "", {"retention.ms": "3600000"})
        side.producer.produce("ok-expired-in-the-mirror", "old", timestamp=now_ms - 7200_000)
        side.write("ok-expired-in-the-mirror", "a=1", time_ms=now_ms)
    new.expire("ok-expired-in-the-mirror", 1)
    old.commit("sound", "ok-long", 5)
    new.commit("sound", "ok-long", 5)
    assert check(kafka, cluster, "sound ok-.*") == MIRRORED

    both("hole", many, many.replace("k=7 ", ""))
    both("repeat", "a=1 b=1", "a=1 a=1 b=1")
    both("lost-head", "a=1 b=1", "a=1 b=1")
    new.expire("lost-head", 1)
    both("lost-key", "a=1 b=1", "b=1", COMPACT)
    both("lost-tombstone", "b=1", "a=1 b=1", COMPACT)
    both("new-tombstone", "a=1 b=1 b=", "a=1", COMPACT)
    for side, header in (old, b"1"), (new, b"2"):
        side.create("header", "")
        side.producer.produce("header", "value", headers={"h": header}, timestamp=now_ms)
        side.write("header", "a=1", time_ms=now_ms)
    old.create("absent", "")
    for name, ours, theirs in [
        ("policy", COMPACT, {}),
        ("retention", {"retention.ms": "-1"}, {"retention.ms": "86400000"}),
        ("size", {}, {"retention.bytes": "1000"}),
    ]:
        old.create(name, "", ours)
        new.create(name, "", theirs)
    old.create("wider", "")
    new.create("wider", "", partitions=2)
    both("alike", "a=1 a=1 a=1", "a=1 a=1 a=1")
    old.commit("faulty", "alike", 1)
    new.commit("faulty", "alike", 2)
    both("stale-offset", "a=1", "a=1")
    new.commit("faulty", "stale-offset", 1)
    both("unnamed", "a=1", "a=1")
    old.commit("faulty", "unnamed", 1)
    old.create("app-repartition", "a=1 b=1")
    old.commit("faulty", "app-repartition", 1)
    elsewhere = "the group would go on at another record. It needs the offset"
    lines = check(kafka, cluster, "faulty (?!unnamed|app-).*")
    assert [it.split(". Kafka's is of")[0] for it in lines] == [
        "absent: the topic has not been copied",
        f"alike-0: {elsewhere} alike,0,1",
        "app-repartition-0: the group has records left to read here, which are not copied",
        "header-0: the record at offset 0 is missing from its place in the mirror",
        "hole-0: the record at offset 7 is missing from its place in the mirror",
        "lost-head-0: the record at offset 0 is missing from its place in the mirror",
        "lost-key-0: the record at offset 0 is missing from its place in the mirror",
        "lost-tombstone-0: the mirror has keys that Kafka does not",
        "new-tombstone-0: its last record has not been copied",
        "policy: cleanup.policy is compact in Kafka, and delete in the mirror",
        "repeat-0: the mirror has records that Kafka never had",
        "retention: retention.ms is -1 in Kafka, and 86400000 in the mirror",
        "size: retention.bytes is -1 in Kafka, and 1000 in the mirror",
        "stale-offset-0: the group has an offset only in the mirror",
        f"unnamed-0: {elsewhere} unnamed,0,1",
        "wider: it has 1 partitions in Kafka, and 2 in the mirror",
    ]
    assert check(kafka, cluster, "- hole --newest 100") == ["Its newest records are mirrored."]
    assert check(kafka, kafka, "- hole") == [
        "It could not be checked. Both addresses lead to the same cluster."
    ]


def test_the_guides_remedies_make_the_check_pass(kafka: Cluster, cluster: Cluster, tmp_path: Path) -> None:
    def lacks_only_an_offset() -> bool:
        return check(kafka, cluster, f"{sink} refunds|merchants") == [
            "refunds-1: the group would go on at another record. It needs the offset refunds,1,0"
        ]

    old, new, sink = Topics(kafka), Topics(cluster), "connect-sink"
    old.create("refunds", "a=1 b=1", partitions=2)
    old.write("refunds", "c=1", partition=1)
    old.commit(sink, "refunds", 2, 1)
    old.expire("refunds", 1, partition=1)
    old.create("merchants", "a=1", COMPACT)
    with running("connect-jars", mirrormaker(kafka, cluster), tmp_path / "mirror.log") as mirror:
        wait_until(lacks_only_an_offset)

        stopped = transactional(kafka, "stopped")
        stopped.begin_transaction()
        stopped.produce("merchants", "1", "b")
        assert stopped.flush(120) == 0
        old.write("merchants", "c=1")
        assert check(kafka, cluster, "- merchants") == ["merchants-0: a transaction is open in Kafka"]
        stopped.abort_transaction()
        wait_until(lacks_only_an_offset)
        mirror.terminate()
        mirror.wait(120)

    # A stray record, which only starting again takes out.
    new.write("refunds", "stray=1")
    assert check(kafka, cluster, "- refunds")[0].startswith("refunds-0: its last record has not been copied")
    cluster.output("consumer.group.ConsumerGroupCommand", f"--delete --group {sink}")
    cluster.output("TopicCommand", "--delete --topic refunds|merchants|mm2-.*|old.checkpoints.internal")
    with running("connect-jars", mirrormaker(kafka, cluster), tmp_path / "mirror.log") as mirror:
        wait_until(lacks_only_an_offset)
        mirror.terminate()
        mirror.wait(120)

    (tmp_path / "offsets.csv").write_text("refunds,1,0\n")
    words = f"--group {sink} --reset-offsets --from-file {tmp_path}/offsets.csv --execute"
    cluster.output("consumer.group.ConsumerGroupCommand", words)
    old.expire("refunds", 2)
    assert check(kafka, cluster, f"{sink} refunds|merchants") == MIRRORED


@pytest.fixture
def other_secure_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    yield from run_cluster(tmp_path_factory.mktemp("other"), "--secure")


def test_the_check_logs_in_to_each_cluster(secure_cluster: Cluster, other_secure_cluster: Cluster) -> None:
    def prepare(cluster: Cluster) -> str:
        """Gives the file of a Java client's settings."""
        ca, token = cluster.variables["ANABRANCH_CA"], cluster.run("token create app --admin *").strip()
        settings = {"security.protocol": "SASL_SSL", "sasl.mechanism": "PLAIN"}
        topics = Topics(
            cluster, settings | {"ssl.ca.location": ca, "sasl.username": "any", "sasl.password": token}
        )
        topics.create("payments", "a=1 b=1", time_ms=1)
        topics.commit("fraud", "payments", 1)
        module = "org.apache.kafka.common.security.plain.PlainLoginModule"
        settings |= {"ssl.truststore.type": "PEM", "ssl.truststore.location": ca}
        settings |= {"sasl.jaas.config": f'{module} required username="any" password="{token}";'}
        return write_settings(cluster.folder / "client.properties", settings)

    old, new = other_secure_cluster, secure_cluster
    ours, theirs = prepare(old), prepare(new)
    assert check(old, new, f"fraud payments --old-config {ours} --new-config {theirs}") == MIRRORED
    [refusal] = check(old, new, f"fraud payments --old-config {ours} --new-config {ours}")
    assert refusal.startswith(f"It could not be checked. {new.brokers}: ")

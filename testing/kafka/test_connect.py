"""Kafka Connect with Debezium on a real PostgreSQL, and MirrorMaker 2 from a real Kafka."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from conftest import Cluster, java, wait_until
from test_clients import read_all

JARS = "connect-jars"
# Below the ports that the kernel gives to outgoing connections, which could take one while a JVM starts.
PORTS = iter(random.sample(range(26000, 27000), 1000))


def free_port() -> int:
    for port in PORTS:
        with suppress(OSError), socket.create_server(("127.0.0.1", port)):
            return port
    raise OSError("no port is free")


def write_settings(path: Path, settings: dict[str, Any]) -> str:
    path.write_text("".join(f"{name}={value}\n" for name, value in settings.items()))
    return str(path)


def postgres_program(name: str) -> str:
    return str(max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"), default=name))


def sql(port: int, statement: str) -> bool:
    command = [postgres_program("psql"), "-qXh", "127.0.0.1", "-p", str(port), "-U", "test", "-c", statement]
    return subprocess.run([*command, "postgres"], capture_output=True, check=False).returncode == 0


@pytest.fixture
def postgres() -> Iterator[int]:
    """Gives its port. It refuses to run as root."""
    user, port = "nobody" if os.getuid() == 0 else None, free_port()
    with tempfile.TemporaryDirectory(dir="/tmp") as folder:
        if user:
            shutil.chown(folder, user)
        create = [postgres_program("initdb"), "--no-sync", "--auth=trust", "--username=test", "-E", "UTF8"]
        subprocess.run([*create, folder], user=user, cwd=folder, check=True)
        serve = [postgres_program("postgres"), "-D", folder, "-k", folder, "-p", str(port), "-h", "127.0.0.1"]
        with subprocess.Popen([*serve, "-F", "-c", "wal_level=logical"], user=user, cwd=folder) as server:
            try:
                wait_until(lambda: sql(port, "SELECT 1"))
                yield port
            finally:
                server.send_signal(signal.SIGQUIT)


def test_debezium_carries_every_change_to_a_sink_through_faults_and_a_killed_worker(
    postgres: int, cluster: Cluster, tmp_path: Path
) -> None:
    def put(name: str, config: dict[str, Any]) -> bool:
        url, headers = (
            f"http://127.0.0.1:{port}/connectors/{name}/config",
            {"Content-Type": "application/json"},
        )
        request = urllib.request.Request(url, json.dumps(config).encode(), headers, method="PUT")
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60):
                return True
        except OSError:
            return False

    def pay(numbers: range) -> None:
        assert sql(postgres, f"INSERT INTO payments SELECT generate_series({numbers[0]}, {numbers[-1]})")

    def sunk() -> set[int]:
        return set(map(int, sink.read_text().split("\n")[:-1]))

    port, sink, converter = free_port(), tmp_path / "sink", "org.apache.kafka.connect.json.JsonConverter"
    settings: dict[str, Any] = {"bootstrap.servers": cluster.brokers, "group.id": "connect"}
    settings |= {"listeners": f"http://127.0.0.1:{port}", "plugin.discovery": "service_load"}
    settings |= {f"{it}.storage.topic": f"_connect-{it}" for it in ["config", "offset", "status"]}
    settings |= {f"{it}.converter": converter for it in ["key", "value"]}
    settings |= {"offset.flush.interval.ms": 1000, "scheduled.rebalance.max.delay.ms": 0}
    settings |= {f"{it}.request.timeout.ms": 2000 for it in ["producer", "consumer"]}
    # Connect turns it off, and its retries are then stored twice, by Kafka too.
    settings |= {"producer.enable.idempotence": "true"}
    worker = java(JARS, "org.apache.kafka.connect.cli.ConnectDistributed")
    worker.append(write_settings(tmp_path / "worker", settings))
    first_life, _ = cluster.start(worker)
    sink.touch()
    assert sql(postgres, "CREATE TABLE payments (id int PRIMARY KEY)")
    pay(range(100))

    source: dict[str, Any] = {"connector.class": "io.debezium.connector.postgresql.PostgresConnector"}
    source |= {"database.hostname": "127.0.0.1", "database.port": postgres, "database.dbname": "postgres"}
    source |= {"database.user": "test", "database.password": "unused", "plugin.name": "pgoutput"}
    source |= {"topic.prefix": "bank", "topic.creation.default.partitions": 3}
    wait_until(lambda: put("source", source | {"topic.creation.default.replication.factor": 3}))
    extract = "org.apache.kafka.connect.transforms.ExtractField$Value"
    config = {"connector.class": "FileStreamSink", "topics": "bank.public.payments", "file": str(sink)}
    config |= {"transforms": "after,id", "transforms.after.type": extract, "transforms.id.type": extract}
    wait_until(lambda: "bank.public.payments" in cluster.run("stream list"))
    wait_until(lambda: put("sink", config | {f"transforms.{it}.field": it for it in ["after", "id"]}))
    wait_until(lambda: sunk() == set(range(100)))

    with cluster.faults("bank.public.payments", "kafka-listeners.coordinators") as struck:
        for first in range(100, 3100, 20):
            pay(range(first, first + 20))
            time.sleep(0.15)
    wait_until(lambda: sunk() == set(range(3100)))
    messages = read_all(cluster, "bank.public.payments", 3)
    assert sorted(json.loads(it.key())["payload"]["id"] for it in messages) == list(range(3100))
    assert len(struck) >= 3

    # Its connectors and their offsets are in topics, so the next life takes no second snapshot.
    first_life.kill()
    pay(range(3100, 3200))
    cluster.start(worker)
    wait_until(lambda: sunk() == set(range(3200)))
    changes = [json.loads(it.value())["payload"] for it in read_all(cluster, "bank.public.payments", 3)]
    assert sum(it["op"] == "r" for it in changes) == 100


def start_kafka(cluster: Cluster, folder: Path) -> str:
    """One broker. Gives its address."""
    broker, controller = (f"127.0.0.1:{free_port()}" for _ in range(2))
    settings: dict[str, Any] = {
        "process.roles": "broker,controller",
        "node.id": 1,
        "log.dirs": folder / "kafka",
    }
    settings |= {"listeners": f"PLAINTEXT://{broker},CONTROLLER://{controller}"}
    settings |= {"controller.listener.names": "CONTROLLER", "controller.quorum.voters": f"1@{controller}"}
    settings |= {"offsets.topic.replication.factor": 1, "offsets.topic.num.partitions": 1}
    settings |= {
        f"transaction.state.log.{it}": 1 for it in ["replication.factor", "min.isr", "num.partitions"]
    }
    settings |= {"log.cleaner.dedupe.buffer.size": 1 << 22, "log.index.size.max.bytes": 1 << 16}
    path = write_settings(folder / "broker", settings)
    subprocess.run(
        [*java(JARS, "kafka.tools.StorageTool"), "format", "-t", "A" * 21 + "w", "-c", path], check=True
    )
    cluster.start([*java(JARS, "kafka.Kafka"), path])
    return broker


def test_mirrormaker_brings_topics_and_a_groups_offsets_over_from_kafka_through_faults(
    cluster: Cluster, tmp_path: Path
) -> None:
    def write(numbers: range, pause_s: float = 0) -> None:
        for number in numbers:
            producer.produce(
                "orders", str(number), str(number), partition=number % 3, headers={"from": "kafka"}
            )
            time.sleep(pause_s)
        assert producer.flush(60) == 0

    def group_at(brokers: str) -> Any:
        return Consumer({"bootstrap.servers": brokers, "group.id": "billing", "enable.auto.commit": False})

    def mirrored_offsets() -> list[int]:
        try:
            return [
                it.offset for it in moved.committed([TopicPartition("orders", it) for it in range(3)], 10)
            ]
        except KafkaException:
            return []

    kafka = start_kafka(cluster, tmp_path)
    admin = AdminClient({"bootstrap.servers": kafka})
    producer = Producer({"bootstrap.servers": kafka, "enable.idempotence": True})
    orders = NewTopic("orders", 3, 1, config={"retention.ms": "86400000", "segment.bytes": "10000000"})
    topics = [orders, NewTopic("limits", 1, 1, config={"cleanup.policy": "compact"})]
    for created in admin.create_topics(topics, request_timeout=120).values():
        created.result()
    write(range(300))

    settings: dict[str, Any] = {"clusters": "old,new", "old->new.enabled": "true", "replication.factor": 1}
    settings |= {"old.bootstrap.servers": kafka, "new.bootstrap.servers": cluster.brokers}
    settings |= {"replication.policy.class": "org.apache.kafka.connect.mirror.IdentityReplicationPolicy"}
    settings |= {
        "sync.group.offsets.enabled": "true",
        "offset-syncs.topic.location": "target",
        "offset.lag.max": 0,
    }
    settings |= {
        f"{it}.interval.seconds": 1 for it in ["sync.group.offsets", "emit.checkpoints", "refresh.groups"]
    }
    settings |= {"new.producer.request.timeout.ms": 2000, "plugin.discovery": "service_load"}
    settings |= {"new.producer.enable.idempotence": "true"}
    mirror = [
        *java(JARS, "org.apache.kafka.connect.mirror.MirrorMaker"),
        write_settings(tmp_path / "mirror", settings),
    ]
    cluster.start([*mirror, "--clusters", "new"])
    wait_until(
        lambda: "orders" in cluster.run("stream list") and len(cluster.run("read orders").split()) == 300
    )
    with cluster.faults("orders") as struck:
        write(range(300, 9000), pause_s=0.003)
    wait_until(lambda: len(cluster.run("read orders").split()) >= 9000)
    messages = read_all(cluster, "orders", 3)
    places = sorted((int(it.value()), it.partition(), it.offset()) for it in messages)
    assert places == [(it, it % 3, it // 3) for it in range(9000)] and len(struck) >= 3
    assert all(it.headers() == [("from", b"kafka")] for it in messages)
    assert "cleanup.policy=compact" in cluster.output("TopicCommand", "--describe --topic limits")

    group_at(kafka).commit(
        offsets=[TopicPartition("orders", it, 3000) for it in range(3)], asynchronous=False
    )
    moved = group_at(cluster.brokers)
    wait_until(lambda: mirrored_offsets() == [3000] * 3)

"""Transactions, by Kafka's copier, confluent-kafka, Kafka Streams, Flink and franz-go, all unmodified.

confluent-kafka speaks the old protocol, and the others that of KIP-890. One JVM of each kind runs at a time, but for Streams.
"""

import os
import re
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import Consumer, KafkaError, KafkaException, Producer, TopicPartition
from conftest import CLIENTS, Cluster, java, wait_until
from test_clients import read_all

PARTITIONS = 4
COORDINATORS = "kafka-listeners.coordinators"


def fill(cluster: Cluster, numbers: range, pause_s: float = 0) -> None:
    """Writes each number to the topic `in`, in the partition of its remainder."""
    producer = Producer({"bootstrap.servers": cluster.brokers, "enable.idempotence": True})
    for number in numbers:
        producer.produce("in", str(number), partition=number % PARTITIONS)
        if number % 100 == 0:
            producer.poll(0)
            time.sleep(pause_s)
    assert producer.flush(120) == 0


def output(cluster: Cluster) -> list[int]:
    return [int(it.value()) for it in read_all(cluster, "out", PARTITIONS)]


@contextmanager
def running(jars: str, words: str, log: Path) -> Iterator[subprocess.Popen[bytes]]:
    """It is killed at the end. The libraries that it unpacks go beside its log."""
    program, *command = [*java(jars, words.split()[0]), *words.split()[1:]]
    command = [program, f"-Djava.io.tmpdir={log.parent}", *command]
    with log.open("ab") as file, subprocess.Popen(command, stdout=file, stderr=file) as process:
        try:
            yield process
        finally:
            process.kill()


def await_output(cluster: Cluster, least: int, process: subprocess.Popen[bytes]) -> None:
    wait_until(lambda: process.poll() is not None or len(output(cluster)) >= least)


@pytest.fixture
def pipeline(cluster: Cluster) -> Cluster:
    for topic in ["in", "out"]:
        cluster.run(f"stream create {topic} --partitions {PARTITIONS}")
    return cluster


def transactional(cluster: Cluster, name: str) -> Any:
    settings = {"transactional.id": name, "socket.timeout.ms": 2000, "transaction.timeout.ms": 60000}
    producer = Producer({"bootstrap.servers": cluster.brokers, **settings})
    insist(producer.init_transactions)
    return producer


def insist(call: Callable[[], Any]) -> None:
    while True:
        try:
            call()
            return
        except KafkaException as error:
            if not error.args[0].retriable():
                raise


def test_quick_confluent_kafka_commits_aborts_and_is_fenced(pipeline: Cluster) -> None:
    old, consumer = (
        transactional(pipeline, "till"),
        Consumer({"bootstrap.servers": pipeline.brokers, "group.id": "app"}),
    )
    for number, end in [(1, old.commit_transaction), (2, old.abort_transaction), (3, old.commit_transaction)]:
        before = output(pipeline)
        old.begin_transaction()
        old.produce("out", str(number), partition=0)
        old.send_offsets_to_transaction([TopicPartition("in", 0, number)], consumer.consumer_group_metadata())
        assert old.flush(60) == 0 and output(pipeline) == before
        end()
        assert consumer.committed([TopicPartition("in", 0)])[0].offset == output(pipeline)[-1]
    old.begin_transaction()
    old.produce("out", "4", partition=0)
    assert old.flush(60) == 0
    transactional(pipeline, "till")
    with pytest.raises(KafkaException) as raised:
        old.commit_transaction()
    assert raised.value.args[0].code() == KafkaError._FENCED
    assert output(pipeline) == [1, 3] and pipeline.run("read out").split() == ["1", "3"]


def test_quick_producers_go_on_when_their_topic_is_made_again(pipeline: Cluster) -> None:
    idempotent = Producer({"bootstrap.servers": pipeline.brokers, "enable.idempotence": True})
    till = transactional(pipeline, "till")
    for number in [0, 2, 4]:
        pipeline.run("stream delete out --force")
        pipeline.run(f"stream create out --partitions {PARTITIONS}")
        idempotent.produce("out", str(number), partition=0)
        assert idempotent.flush(60) == 0
        till.begin_transaction()
        till.produce("out", str(number + 1), partition=0)
        insist(till.commit_transaction)
        assert output(pipeline) == [number, number + 1]


def test_confluent_kafka_copies_exactly_once_through_faults(pipeline: Cluster) -> None:
    count, copied, turn = 40000, 0, 0
    fill(pipeline, range(count))
    settings = {"group.id": "app", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    producer, consumer = (
        transactional(pipeline, "copier"),
        Consumer({"bootstrap.servers": pipeline.brokers, **settings}),
    )
    consumer.subscribe(["in"])
    with pipeline.faults("in", "out", COORDINATORS) as struck:
        while copied < count:
            messages, turn = [it for it in consumer.consume(100, 1) if not it.error()], turn + 1
            if not messages:
                continue
            producer.begin_transaction()
            for message in messages:
                producer.produce("out", message.value(), partition=message.partition())
            ends = {it.partition(): it.offset() + 1 for it in messages}
            offsets = [TopicPartition("in", *it) for it in ends.items()]
            insist(lambda: producer.send_offsets_to_transaction(offsets, consumer.consumer_group_metadata()))  # noqa: B023
            if turn % 5 == 0:
                assert producer.flush(120) == 0
                insist(producer.abort_transaction)
                for partition, offset in {it.partition(): it.offset() for it in reversed(messages)}.items():
                    consumer.seek(TopicPartition("in", partition, offset))
            else:
                insist(producer.commit_transaction)
                copied += len(messages)
            time.sleep(0.04)
    consumer.close()
    assert len(struck) >= 3
    copies = output(pipeline)
    assert sorted(copies, key=lambda it: it % PARTITIONS) == sorted(
        range(count), key=lambda it: it % PARTITIONS
    )


def test_the_copier_is_exact_through_faults_its_own_aborts_and_a_crash(
    pipeline: Cluster, tmp_path: Path
) -> None:
    count, log = 60000, tmp_path / "copier.log"
    fill(pipeline, range(count))
    words = (
        f"org.apache.kafka.tools.TransactionalMessageCopier --broker-list {pipeline.brokers} --input-topic in "
        "--input-partition 0 --output-topic out --consumer-group app --transactional-id copier --transaction-size 40 "
        "--enable-random-aborts --group-mode --use-group-metadata"
    )
    with pipeline.faults("in", "out") as struck:
        for least in [count // 3, count]:
            with running("jars", words, log) as copier:
                await_output(pipeline, least, copier)
    assert len(struck) >= 3
    assert sorted(output(pipeline)) == list(range(count)), log.read_text()[-3000:]
    listed = pipeline.tool("TransactionsCommand", "list")
    assert "copier" in listed.stdout, listed.stderr


def test_the_streams_smoke_test_is_exact_through_faults_and_a_frozen_instance(
    cluster: Cluster, tmp_path: Path
) -> None:
    topics = "data echo max min min-suppressed min-raw dif sum sws-raw sws-suppressed cnt avg tagg fk"
    for topic in topics.split():
        cluster.run(f"stream create {topic} --partitions 2")

    def start(name: str, command: str) -> Any:
        settings = [f"bootstrap.servers={cluster.brokers}", "processing.guarantee=exactly_once_v2"]
        settings += [f"state.dir={tmp_path / name}", "num.stream.threads=1", "session.timeout.ms=6000"]
        settings += ["producer.transaction.timeout.ms=60000", "heartbeat.interval.ms=1000"]
        (tmp_path / f"{name}.properties").write_text("\n".join(settings))
        words = f"org.apache.kafka.streams.tests.StreamsSmokeTest {tmp_path / name}.properties {command}"
        return running("streams", words, tmp_path / f"{name}.log")

    def count(name: str, words: str) -> int:
        return (tmp_path / f"{name}.log").read_text().count(words)

    with start("first", "process"), start("second", "process") as second, start("driver", "run") as driver:
        wait_until(lambda: count("first", "processed") > 0 and count("second", "processed") > 0)
        with cluster.faults("data", "sum") as struck:
            wait_until(lambda: len(struck) >= 3)
            # It outlasts its session, so the other takes its state over while its transaction is open.
            second.send_signal(signal.SIGSTOP)
            rebalances = count("first", "REBALANCING -> RUNNING")
            wait_until(lambda: count("first", "REBALANCING -> RUNNING") > rebalances)
            second.send_signal(signal.SIGCONT)
            wait_until(lambda: len(struck) >= 15)
        driver.wait(600)
    verdict = (tmp_path / "driver.log").read_text()
    assert "ALL-RECORDS-DELIVERED" in verdict and "SUCCESS" in verdict, verdict[-3000:]


@pytest.mark.parametrize("naming", ["INCREMENTING", "POOLING"])
def test_flinks_sink_is_exact_through_faults_and_restarts_from_a_checkpoint(
    pipeline: Cluster, tmp_path: Path, naming: str
) -> None:
    step, log, job = 8000, tmp_path / "flink.log", Path(__file__).parent / "flink/Copy.java"
    with pipeline.faults("in", "out") as struck:
        for turn in range(3):
            checkpoints = sorted(tmp_path.glob("*/chk-*/_metadata"), key=lambda it: int(it.parent.name[4:]))
            latest = checkpoints[-1].parent if turn else ""
            with running("flink", f"{job} {pipeline.brokers} {naming} {tmp_path} {latest}", log) as flink:
                fill(pipeline, range(turn * step, turn * step + step // 2))
                copied = (2 * turn + 1) * step // 2
                await_output(pipeline, copied, flink)
                assert flink.poll() is None, log.read_text()[-3000:]
                # It is killed with some of these in an open transaction, and others in a checkpoint.
                fill(pipeline, range(copied, (turn + 1) * step), pause_s=0.15)
                if turn == 2:
                    await_output(pipeline, 3 * step, flink)
    assert len(struck) >= 3
    assert sorted(output(pipeline)) == list(range(3 * step))


def test_franz_gos_chain_of_transactions_passes(cluster: Cluster) -> None:
    command = [CLIENTS / "franz-go", "-test.v", "-test.run", "^TestTxnEtl$"]
    settings = {"KGO_SEEDS": cluster.brokers, "KGO_TEST_RECORDS": os.environ.get("RECORDS", "50000")}
    done = subprocess.run(command, env=settings, capture_output=True, text=True, timeout=900, check=False)
    assert done.returncode == 0, re.findall(r".*(?:FAIL|_test\.go).*", done.stdout)
    for name in ["range", "cooperative-sticky", "cooperative-sticky/static"]:
        assert f"--- PASS: TestTxnEtl/{name} " in done.stdout

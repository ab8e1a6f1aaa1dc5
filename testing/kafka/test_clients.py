"""Kafka's Java tools and confluent-kafka, unmodified."""

import json
import time
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from conftest import Cluster

CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]


def consumer(cluster: Cluster) -> Any:
    settings = {"group.id": "unused", "enable.auto.commit": False, "enable.partition.eof": True}
    return Consumer({"bootstrap.servers": cluster.brokers, "check.crcs": True, **settings})


def read_all(cluster: Cluster, topic: str, partitions: int) -> list[Any]:
    reader, messages, ended = consumer(cluster), [], set()
    reader.assign([TopicPartition(topic, it, OFFSET_BEGINNING) for it in range(partitions)])
    while len(ended) < partitions:
        message = reader.poll(60)
        assert message is not None
        if message.error():
            assert message.error().code() == KafkaError._PARTITION_EOF
            ended.add(message.partition())
        else:
            messages.append(message)
    reader.close()
    return messages


def places(messages: list[Any]) -> list[tuple[int, int, int]]:
    return sorted((it.partition(), it.offset(), int(it.value())) for it in messages)


def test_the_verifiable_producers_records_stay_at_their_offsets_through_faults(
    cluster: Cluster, tmp_path: Path
) -> None:
    cluster.run("stream create verified --partitions 4")
    (tmp_path / "producer").write_text("enable.idempotence=true\nretries=1000000\nrequest.timeout.ms=2000")
    words = "--topic verified --max-messages 60000 --throughput 1500 --repeating-keys 50"
    with cluster.faults("verified") as struck:
        done = cluster.tool("VerifiableProducer", f"{words} --command-config {tmp_path}/producer")
    events = [json.loads(line) for line in done.stdout.splitlines()]
    sent = [it for it in events if it["name"] == "producer_send_success"]
    assert len(struck) >= 3 and len(sent) == 60000, done.stderr
    acknowledged = sorted((it["partition"], it["offset"], int(it["value"])) for it in sent)
    assert places(read_all(cluster, "verified", 4)) == acknowledged
    assert acknowledged == sorted(acknowledged, key=lambda it: (it[0], it[2]))
    assert sorted(map(int, cluster.run("read verified").split())) == list(range(60000))


def test_confluent_kafkas_records_stay_at_their_offsets_through_faults(cluster: Cluster) -> None:
    admin = AdminClient({"bootstrap.servers": cluster.brokers})
    admin.create_topics([NewTopic("numbers", 6, 3)])["numbers"].result()
    settings = {"enable.idempotence": True, "compression.type": "lz4", "socket.timeout.ms": 2000}
    producer, reports, count = Producer({"bootstrap.servers": cluster.brokers, **settings}), [], 0
    with cluster.faults("numbers") as struck:
        for _ in range(3000):
            for number in range(count, count := count + 20):
                producer.produce(
                    "numbers", str(number), str(number % 97), callback=lambda *it: reports.append(it)
                )
            producer.poll(0)
            time.sleep(0.01)
    assert producer.flush(120) == 0 and len(struck) >= 3
    assert [error for error, _ in reports] == [None] * count
    acknowledged = places([message for _, message in reports])
    assert places(read_all(cluster, "numbers", 6)) == acknowledged
    assert acknowledged == sorted(acknowledged, key=lambda it: (it[0], it[2]))


@pytest.mark.parametrize("codec", CODECS)
def test_java_and_librdkafka_read_each_others_batches(cluster: Cluster, tmp_path: Path, codec: str) -> None:
    (tmp_path / "producer").write_text(f"compression.type={codec}\nlinger.ms=200")
    cluster.tool(
        "VerifiableProducer", f"--topic both --max-messages 5000 --command-config {tmp_path}/producer"
    )
    producer = Producer({"bootstrap.servers": cluster.brokers, "compression.type": codec})
    for number in range(5000, 10000):
        producer.produce("both", str(number))
    assert producer.flush(60) == 0
    assert places(read_all(cluster, "both", 1)) == [(0, it, it) for it in range(10000)]
    words = "--topic both --partition 0 --offset 17 --max-messages 9983"
    assert cluster.tool("consumer.ConsoleConsumer", words).stdout.split() == list(map(str, range(17, 10000)))


def test_keys_headers_times_and_tombstones_come_back_as_they_were_sent(cluster: Cluster) -> None:
    producer, headers = Producer({"bootstrap.servers": cluster.brokers}), [("a", b"1"), ("a", None)]
    sent = [(b"key", b"value", 3000), (None, b"", 1000), (b"k" * 5000, None, 9000)]
    for key, value, time_ms in sent:
        producer.produce("kinds", value, key, timestamp=time_ms, headers=headers)
    assert producer.flush(60) == 0
    messages = read_all(cluster, "kinds", 1)
    assert [(it.key(), it.value(), it.timestamp()[1]) for it in messages] == sent
    assert all(it.headers() == headers for it in messages)
    reader = consumer(cluster)
    found = [
        reader.offsets_for_times([TopicPartition("kinds", 0, it)])[0].offset for it in (1000, 3001, 9001)
    ]
    assert found == [0, 2, -1]
    assert reader.get_watermark_offsets(TopicPartition("kinds", 0)) == (0, 3)


def test_kafkas_tools_manage_a_topic_and_its_records_expire(cluster: Cluster) -> None:
    def tool(name: str, words: str) -> str:
        done = cluster.tool(name, words)
        assert done.returncode == 0, done.stdout + done.stderr
        return done.stdout

    tool("TopicCommand", "--create --topic brief --partitions 1 --config retention.ms=1000")
    assert tool("TopicCommand", "--list").split() == ["brief"]
    assert "retention.ms=1000" in tool("TopicCommand", "--describe --topic brief")
    tool("VerifiableProducer", "--topic brief --max-messages 100")
    deadline = time.monotonic() + 120
    while tool("GetOffsetShell", "--topic brief --time earliest").strip() != "brief:0:100":
        assert time.monotonic() < deadline
    tool("TopicCommand", "--delete --topic brief")
    assert tool("TopicCommand", "--list").split() == []

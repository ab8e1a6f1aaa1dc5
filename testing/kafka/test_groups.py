"""Consumer groups, administration, compacted topics and security, through unmodified clients and tools."""

import json
import os
import re
import subprocess
import time
from collections import Counter
from pathlib import Path
from typing import Any

import pytest
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from conftest import CLIENTS, Cluster, wait_until
from test_clients import CODECS, read_all

# Those of franz-go's tests that need a broker, and neither transactions nor what `docs/guides/kafka.md` says is not served.
# TestConsumeRegex is left out since it expects a topic `__consumer_offsets`.
FRANZ_GO_TESTS = [
    "TestAddRemovePartitions",
    "TestConsumeMaxDecompressBatchBytes",
    "TestConsumeTopicRetrieval(_Many)?",
    "TestDirectPartitionPurge",
    "TestGroupETL",
    "TestGroupSimple",
    "TestIssue(325|337|434|523|648|810|865|1034)",
    "TestIssueFetchLargerThanBrokerMaxReadBytes",
    "TestPauseIssue(489|Oct2023)",
    "TestPing",
    "TestPooling",
    "TestUnknownGroupOffsetFetchPinned",
]


def write_numbers(cluster: Cluster, topic: str, numbers: range, pause_s: float = 0) -> None:
    settings = {"enable.idempotence": True, "socket.timeout.ms": 2000}
    producer = Producer({"bootstrap.servers": cluster.brokers, **settings})
    for number in numbers:
        producer.produce(topic, str(number), str(number))
        time.sleep(pause_s)
    assert producer.flush(120) == 0


def test_franz_gos_own_tests_pass(cluster: Cluster) -> None:
    command = [CLIENTS / "franz-go", "-test.v", "-test.run", f"^({'|'.join(FRANZ_GO_TESTS)})$"]
    settings = {"KGO_SEEDS": cluster.brokers, "KGO_TEST_RECORDS": os.environ.get("RECORDS", "50000")}
    done = subprocess.run(command, env=settings, capture_output=True, text=True, timeout=900, check=False)
    print(done.stdout)
    assert re.findall(r"--- FAIL: (\S+)", done.stdout) == [] and done.returncode == 0
    for name in ["range", "cooperative-sticky", "cooperative-sticky/static"]:
        assert f"--- PASS: TestGroupETL/{name} " in done.stdout


def test_verifiable_consumers_get_each_record_once_through_faults(cluster: Cluster, tmp_path: Path) -> None:
    def events(name: str) -> list[Any]:
        lines = [it for log in logs for it in log.read_text().splitlines(keepends=True) if it.endswith("}\n")]
        return [it for it in map(json.loads, lines) if it["name"] == name]

    cluster.run("stream create verified --partitions 6")
    (tmp_path / "consumer").write_text("request.timeout.ms=2000")
    words = f"--topic verified --group-id verifiers --verbose --command-config {tmp_path}/consumer"
    logs = [
        cluster.start_tool("VerifiableConsumer", f"{words} {more}")
        for more in ["", "--group-instance-id second"]
    ]
    wait_until(lambda: [len(it["partitions"]) for it in events("partitions_assigned")].count(3) == 2)
    rebalances = len(events("partitions_assigned"))
    with cluster.faults("verified", "kafka-listeners.coordinators") as struck:
        write_numbers(cluster, "verified", range(30000), pause_s=0.001)
    wait_until(lambda: len(events("record_data")) >= 30000)
    assert sorted(int(it["value"]) for it in events("record_data")) == list(range(30000))
    assert len(struck) >= 3 and len(events("partitions_assigned")) == rebalances
    reader = Consumer({"bootstrap.servers": cluster.brokers, "group.id": "verifiers"})
    partitions = [TopicPartition("verified", it) for it in range(6)]
    wait_until(lambda: sum(it.offset for it in reader.committed(partitions, 60)) == 30000)


@pytest.mark.parametrize("strategy", ["range", "cooperative-sticky"])
def test_confluent_kafkas_members_come_and_go_through_faults_and_repeat_no_committed_record(
    cluster: Cluster, strategy: str
) -> None:
    def join() -> Any:
        settings = {"auto.offset.reset": "earliest", "enable.auto.commit": False, "socket.timeout.ms": 2000}
        settings |= {"partition.assignment.strategy": strategy, "heartbeat.interval.ms": 500}
        member = Consumer({"bootstrap.servers": cluster.brokers, "group.id": "counters", **settings})
        member.subscribe(["numbers"])
        return member

    cluster.run("stream create numbers --partitions 6")
    write_numbers(cluster, "numbers", range(6000))
    members, read, committed = [join(), join()], set[int](), Counter[int]()
    changed_at, deadline = time.monotonic(), time.monotonic() + 300
    with cluster.faults("numbers", "kafka-listeners.coordinators") as struck:
        while len(read) < 6000:
            assert time.monotonic() < deadline
            for member in members:
                messages = [it for it in member.consume(10, 0.05) if not it.error()]
                read.update(int(it.value()) for it in messages)
                ends = {it.partition(): it.offset() + 1 for it in messages}
                offsets = [TopicPartition("numbers", *it) for it in ends.items()]
                assert not any(committed[int(it.value())] for it in messages)
                try:
                    if offsets and not any(
                        it.error for it in member.commit(offsets=offsets, asynchronous=False)
                    ):
                        committed.update(int(it.value()) for it in messages)
                except KafkaException:
                    pass
            time.sleep(0.05)
            if time.monotonic() > changed_at + 7:
                members.pop(0).close()
                members.append(join())
                changed_at = time.monotonic()
    assert len(struck) >= 3 and len(committed) > 3000
    for member in members:
        member.close()


def test_kafkas_tools_manage_a_group_and_a_topic(cluster: Cluster, tmp_path: Path) -> None:
    def group(words: str) -> str:
        return cluster.output("consumer.group.ConsumerGroupCommand", words)

    def consume(count: int) -> list[int]:
        words = f"--topic _plain --group readers --from-beginning --max-messages {count}"
        return list(map(int, cluster.output("consumer.ConsoleConsumer", words).split()))

    cluster.output("TopicCommand", "--create --topic _plain --config segment.ms=5")
    write_numbers(cluster, "_plain", range(100))
    assert consume(30) == list(range(30))
    assert group("--list").split() == ["readers"]
    assert group("--describe --group readers").split()[-9:-3] == ["readers", "_plain", "0", "30", "100", "70"]
    group("--reset-offsets --group readers --topic _plain --shift-by 50 --execute")
    assert consume(5) == list(range(80, 85))
    assert "Successful" in group("--delete-offsets --group readers --topic _plain")
    deletion = {"version": 1, "partitions": [{"topic": "_plain", "partition": 0, "offset": 42}]}
    (tmp_path / "deletion").write_text(json.dumps(deletion))
    assert "low_watermark: 42" in cluster.output(
        "DeleteRecordsCommand", f"--offset-json-file {tmp_path}/deletion"
    )
    assert consume(2) == [42, 43]
    assert "successful" in group("--delete --group readers") and group("--list").split() == []

    cluster.output("ConfigCommand", "--topic _plain --alter --add-config retention.ms=3600000")
    described = cluster.output("ConfigCommand", "--topic _plain --describe")
    assert "retention.ms=3600000" in described and "segment.ms=5" in described
    refused = cluster.tool("TopicCommand", "--alter --topic _plain --partitions 2")
    assert refused.returncode != 0 and "partitions are fixed" in refused.stdout + refused.stderr


def test_java_and_librdkafka_read_what_compaction_leaves_of_every_codecs_batches(cluster: Cluster) -> None:
    cluster.output("TopicCommand", "--create --topic table --config cleanup.policy=compact")
    latest = dict[str, tuple[int, str]]()
    for first, codec in zip(range(0, 5000, 1000), CODECS, strict=True):
        settings = {"compression.type": codec, "enable.idempotence": True, "batch.num.messages": 200}
        producer = Producer({"bootstrap.servers": cluster.brokers, "linger.ms": 1000, **settings})
        for offset in range(first, first + 1000):
            key = str(offset if offset % 10 == 0 and offset % 1000 < 500 else offset % 7)
            latest[key] = (offset, f"{offset}{'-' * 100}")
            producer.produce("table", latest[key][1], key)
        assert producer.flush(60) == 0
    wait_until(lambda: len(cluster.run("read table").split()) == len(latest))
    # A listener has the latest batches in memory, as they were sent.
    cluster.restart("host")
    expected = sorted(latest.values())
    assert [(it.offset(), it.value().decode()) for it in read_all(cluster, "table", 1)] == expected
    words = f"--topic table --from-beginning --max-messages {len(latest)}"
    assert cluster.output("consumer.ConsoleConsumer", words).split() == [value for _, value in expected]


def check_kafkajs(*arguments: str) -> None:
    command = ["node", str(Path(__file__).parent / "kafkajs/round_trip.js"), *arguments]
    settings = {**os.environ, "NODE_PATH": str(CLIENTS / "node/node_modules")}
    done = subprocess.run(command, env=settings, stdout=subprocess.PIPE, timeout=120, check=True)
    expected = {"members": 2, "committed": 3000, "groups": [], "retention": "600000"}
    assert json.loads(done.stdout) == {"read": list(range(3000)), **expected}


def test_kafkajs_writes_reads_in_a_group_and_administers(cluster: Cluster) -> None:
    check_kafkajs(cluster.brokers)


def test_three_clients_show_their_tokens_under_tls(secure_cluster: Cluster, tmp_path: Path) -> None:
    cluster, ca = secure_cluster, secure_cluster.variables["ANABRANCH_CA"]
    grants = ["node --admin from-node", "reader --read from-node", "writer --write from-node"]
    administrator, reader, writer = (cluster.run(f"token create {it}*").strip() for it in grants)
    check_kafkajs(cluster.brokers, ca, administrator)

    settings = {"security.protocol": "sasl_ssl", "ssl.ca.location": ca, "sasl.mechanism": "OAUTHBEARER"}
    settings |= {"bootstrap.servers": cluster.brokers, "enable.idempotence": True}
    producer = Producer({"oauth_cb": lambda _: (writer, time.time() + 3600), **settings})
    producer.produce("from-node", "3000")
    assert producer.flush(60) == 0

    def consume_with(token: str) -> subprocess.CompletedProcess[str]:
        module = "org.apache.kafka.common.security.plain.PlainLoginModule"
        lines = ["security.protocol=SASL_SSL", "sasl.mechanism=PLAIN", "ssl.truststore.type=PEM"]
        lines += [f"ssl.truststore.location={ca}"]
        lines += [f'sasl.jaas.config={module} required username="any" password="{token}";']
        (tmp_path / "consumer").write_text("\n".join(lines))
        words = f"--topic from-node --from-beginning --max-messages 3001 --command-config {tmp_path}/consumer"
        return cluster.tool("consumer.ConsoleConsumer", words)

    assert sorted(map(int, consume_with(reader).stdout.split())) == list(range(3001))
    assert "AuthorizationException" in consume_with(writer).stderr
    assert "SaslAuthenticationException" in consume_with(f"anb_{'0' * 64}").stderr

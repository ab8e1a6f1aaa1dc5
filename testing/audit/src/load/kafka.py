"""One of the load's Kafka clients, on confluent-kafka. It takes orders and says what happened, in lines of JSON."""

import json
import os
import sys
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any

from confluent_kafka import Consumer, KafkaError, KafkaException, Message, Producer, TopicPartition

role, name, input_topic, output_topic, access = sys.argv[1:]
TOPICS = {"Input": input_topic, "Output": output_topic}
# A connection that a fault has silenced must be given up well within the time that progress may take.
SETTINGS = json.loads(access) | {
    "socket.timeout.ms": 2000,
    "socket.connection.setup.timeout.ms": 3000,
    "reconnect.backoff.max.ms": 1000,
    "log_level": 0,
}
LONG_S = 10


def end_with(parent: int) -> None:
    while os.getppid() == parent:
        time.sleep(1)
    os._exit(1)


def tell(report: Any) -> None:
    print(json.dumps(report), flush=True)


def orders() -> Iterator[Any]:
    tell(None)
    return map(json.loads, sys.stdin)


def insist(call: Callable[[], Any]) -> Any:
    while True:
        try:
            return call()
        except KafkaException as error:
            if not error.args[0].retriable():
                raise
            time.sleep(0.05)


def consumer(**settings: Any) -> Consumer:
    usual = {"group.id": name, "enable.auto.commit": False, "auto.offset.reset": "error"}
    return Consumer(SETTINGS | usual | {key.replace("_", "."): it for key, it in settings.items()})


def transactional() -> Producer:
    producer = Producer(SETTINGS | {"transactional.id": name, "transaction.timeout.ms": 15_000})
    insist(lambda: producer.init_transactions(LONG_S))
    return producer


def send(producer: Producer, records: list[Any]) -> list[Any]:
    """Gives a list in which each record's offset, or its error, will be."""
    answers: list[Any] = [None] * len(records)
    for at, (partition, key, data) in enumerate(records):

        def note(error: KafkaError | None, message: Message, at: int = at) -> None:
            answers[at] = error or message.offset()

        producer.produce(input_topic, bytes.fromhex(data), bytes.fromhex(key), partition, on_delivery=note)
        if at % 8 == 7:
            # So several batches are on their way at once.
            producer.poll(0.002)
    return answers


def produce() -> None:
    producer = Producer(SETTINGS | {"enable.idempotence": True, "message.timeout.ms": 0, "linger.ms": 1})
    for order in orders():
        answers = send(producer, order["records"])
        producer.flush()
        for answer in answers:
            if isinstance(answer, KafkaError):
                raise KafkaException(answer)
        tell(answers)


def commits(producer: Producer, work: Callable[[], Any], aborts: bool) -> bool:
    producer.begin_transaction()
    try:
        work()
        if not aborts:
            insist(lambda: producer.commit_transaction(LONG_S))
            return True
        producer.flush(LONG_S)
    except KafkaException as error:
        if not error.args[0].txn_requires_abort():
            raise
    insist(lambda: producer.abort_transaction(LONG_S))
    return False


def transact() -> None:
    producer = transactional()
    for order in orders():
        tell(commits(producer, lambda order=order: send(producer, order["records"]), order["aborts"]))


def copy() -> None:
    producer, batch, membership = transactional(), list[Message](), []
    member = consumer(
        group_id=output_topic,
        group_instance_id=name,
        auto_offset_reset="earliest",
        session_timeout_ms=4000,
        heartbeat_interval_ms=500,
        max_poll_interval_ms=20_000,
    )

    def rebalanced(*_: Any) -> None:
        batch.clear()
        membership[:] = [member.consumer_group_metadata()]

    def work() -> None:
        for it in batch:
            producer.produce(output_topic, it.value(), it.key(), it.partition())
        ends = {it.partition(): it.offset() + 1 for it in batch}
        offsets = [TopicPartition(input_topic, *it) for it in ends.items()]
        insist(lambda: producer.send_offsets_to_transaction(offsets, membership[0], LONG_S))

    member.subscribe([input_topic], on_assign=rebalanced, on_revoke=rebalanced, on_lost=rebalanced)
    for aborts in orders():
        batch.clear()
        while len(batch) < 2000 and ((message := member.poll(0 if batch else 1)) is not None or not batch):
            if message is None:
                continue
            if not (error := message.error()):
                batch.append(message)
            elif error.code() == KafkaError._FATAL:
                raise KafkaException(error)
        has_committed = commits(producer, work, aborts)
        if not has_committed:
            for start in {it.partition(): it.offset() for it in reversed(batch)}.items():
                member.seek(TopicPartition(input_topic, *start))
        tell(has_committed)


def shown(messages: list[Message]) -> list[Any]:
    for error in filter(None, (it.error() for it in messages)):
        raise KafkaException(error)
    topics = {name: topic for topic, name in TOPICS.items()}
    return [
        [[topics[it.topic()], it.partition()], it.offset(), it.key().hex(), it.value().hex()]
        for it in messages
    ]


def read() -> None:
    """It would show open transactions and aborted ones, if the store gave it any."""
    reader = consumer(isolation_level="read_uncommitted")
    for starts in orders():
        if starts is not None:
            reader.assign([TopicPartition(TOPICS[topic], number, at) for (topic, number), at in starts])
        tell(shown(reader.consume(5000, 0.1)))


def inspect() -> None:
    client, place = consumer(), (input_topic, 0)
    for order in orders():
        if "end" in order:
            topic, number = order["end"]
            ends = client.get_watermark_offsets(TopicPartition(TOPICS[topic], number), LONG_S)
            tell(ends and ends[1])
        elif "commit" in order:
            [it] = client.commit(offsets=[TopicPartition(*place, order["commit"])], asynchronous=False)
            tell(None if it.error else it.offset)
        else:
            [it] = client.committed([TopicPartition(*place)], LONG_S)
            tell(None if it.error else max(it.offset, 0))


threading.Thread(target=end_with, args=[os.getppid()], daemon=True).start()
try:
    globals()[role]()
except KafkaException as error:
    refusals = [KafkaError._FENCED, KafkaError.PRODUCER_FENCED, KafkaError.INVALID_TXN_STATE]
    is_refusal = error.args[0].code() in [*refusals, KafkaError._AUTO_OFFSET_RESET]
    tell({"kind": "RefusedError" if is_refusal else "OutcomeUnknownError", "why": str(error)})
    os._exit(0)

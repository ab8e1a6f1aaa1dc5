"""A stage with the client of 0.4.0 has stored 200 events in a topic, most of them without offsets.

DeleteRecords then deletes those that a Kafka consumer has got. The others must stay for native readers, as in the
control, which deletes nothing.
"""

import os
import subprocess
import time

import anabranch
from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient
from lib import Cluster, main, say, wait_until

STAGE = """
import sys, anabranch
client = anabranch.connect(sys.argv[1])
stage = client.stage("copy", source="in")
for batch in stage:
    for event in batch:
        batch.write("out", key=event.key, data=event.data)
        if event.data == b"199":
            stage.stop()
"""


def test(control):
    cluster = Cluster()
    client = anabranch.connect(cluster.addresses)
    client.create_stream("in", segments=1)
    client.create_stream("out", partitions=1)
    with client.writer("in") as writer:
        for value in range(200):
            writer.write(f"k{value}", str(value))
    subprocess.run([os.environ["PREVIOUS_PYTHON"], "-c", STAGE, cluster.addresses], check=True, timeout=60)

    def native():
        return {event.data.decode() for event in client.reader("out", until="tail")}

    consumed = cluster.values("out")
    others = native() - set(consumed)
    say(f"a Kafka consumer gets {len(consumed)}, and a native reader {len(others)} more")
    if not control:
        admin = AdminClient({"bootstrap.servers": cluster.brokers, "log_level": 0})
        next(iter(admin.delete_records([TopicPartition("out", 0, len(consumed))]).values())).result(30)
    time.sleep(1)
    if wait_until(lambda: not others <= native(), 70, 2):
        return f"DeleteRecords named {len(consumed)} records, and {len(others - native())} other events have gone"
    return None


main(test)

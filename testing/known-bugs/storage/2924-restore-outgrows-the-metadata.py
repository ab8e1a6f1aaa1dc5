"""A restore adds a segment for each that the backup has. That can pass the limit on metadata, and then no stage can go on."""

import threading

import lib

SETTINGS = {"hosts": 1, "controller_flags": ["--max-state", "1MB"]}


def run_stage(client, events):
    with client.writer("in") as writer:
        for number in range(events):
            writer.write(f"key-{number}", "paid")
    stage, seen = client.stage("group", source="in", commit_every=0.1), 0
    timer = threading.Timer(20, stage.stop)
    timer.start()
    for batch in stage:
        for event in batch:
            batch.write("out", event.key, event.data)
            seen += 1
        if seen == events:
            stage.stop()
    timer.cancel()


def test():
    from anabranch import RefusedError

    old = lib.Cluster("old", **SETTINGS).init()
    client = old.client()
    client.create_stream("in")
    client.create_stream("out")
    for number in range(10 if lib.CONTROL else 70):
        client.create_stream(f"other-{number}", segments=100)
    run_stage(client, 10)
    old.back_up(lib.path("backups"))
    old.stop()

    new = lib.Cluster("new", **SETTINGS)
    new.restore(lib.path("backups"))
    client = new.client()
    try:
        run_stage(client, 10)
    except RefusedError as error:
        return f"the stage ran on the original, and fails on the restored cluster: {error}"
    if (count := len(list(client.reader("out", until="tail")))) != 20:
        return f"the stage has committed {count} of 20 events"


lib.main(test)

"""An exactly-once sink: it adds each event's amount to its key's balance in PostgreSQL.

Its positions are rows in the same database, and change in the same transaction as the balances. So start as
many as you like, and kill or pause them at will. It needs `pip install "psycopg[binary]"`.

    python postgres_sink.py amounts postgresql://localhost/ledger
"""

import argparse
import signal
from typing import Any

import psycopg

import anabranch

SLOTS = 16

CREATE = """
    SELECT pg_advisory_xact_lock(hashtext('positions'));
    CREATE TABLE IF NOT EXISTS balances (account bytea PRIMARY KEY, cents bigint NOT NULL);
    CREATE TABLE IF NOT EXISTS positions (sink text, slot int, place text NOT NULL, PRIMARY KEY (sink, slot))
"""
ADD_SLOTS = "INSERT INTO positions SELECT %s, generate_series(0, %s::int - 1), '' ON CONFLICT DO NOTHING"
LOCK_SLOTS = "SELECT place FROM positions WHERE sink = %s AND slot = ANY(%s) ORDER BY slot FOR UPDATE"
MOVE_SLOT = "UPDATE positions SET place = %s WHERE sink = %s AND slot = %s"
BOOK = """
    INSERT INTO balances VALUES (%s, %s)
    ON CONFLICT (account) DO UPDATE SET cents = balances.cents + excluded.cents
"""


def work(client: anabranch.Client, database: psycopg.Connection[Any], group: str, source: str) -> None:
    # A worker that is paused in a transaction must not keep its rows locked for ever.
    database.execute("SET idle_in_transaction_session_timeout = '10s'")
    with database.transaction():
        database.execute(CREATE)
        database.execute(ADD_SLOTS, (group, SLOTS))

    sink = client.sink(group, source=source, slots=SLOTS)
    signal.signal(signal.SIGTERM, lambda *_: sink.stop())
    for batch in sink:
        with database.transaction(), database.cursor() as cursor:
            stored = [place for (place,) in cursor.execute(LOCK_SLOTS, (group, batch.slots))]
            events, places = batch.advance(stored)
            for event in events:
                cursor.execute(BOOK, (event.key, int(event.data)))
            for place, slot in zip(places, batch.slots, strict=True):
                cursor.execute(MOVE_SLOT, (place, group, slot))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("source")
    parser.add_argument("database")
    parser.add_argument("--group", default="ledger")
    parser.add_argument("--connect", default="localhost:7400")
    arguments = parser.parse_args()
    with psycopg.connect(arguments.database, autocommit=True) as database:
        work(anabranch.connect(arguments.connect), database, arguments.group, arguments.source)


if __name__ == "__main__":
    main()

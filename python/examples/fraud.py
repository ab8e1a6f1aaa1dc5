"""A fraud pipeline: terminals take card payments, and three stages enrich, score and settle them.

With `anabranch up` running, and each in a terminal of its own:

    python fraud.py setup
    python fraud.py enrich      # and `score`, and `settle`; start several of each, and kill them at will
    python fraud.py pay 100000
    python fraud.py audit 100000
"""

import argparse
import json
import random
import signal
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from itertools import count, islice

import anabranch

CARDS = 1000
MAX_RISK = 90


@dataclass(frozen=True)
class Payment:
    card: str
    number: int  # Counts the card's payments, so that the audit can see one lost, repeated or out of order.
    cents: int
    shop: int
    abroad: bool = False
    risk: int = 0
    charged_cents: int = 0

    def encode(self) -> str:
        return json.dumps(vars(self))

    @staticmethod
    def decode(data: bytes) -> "Payment":
        return Payment(**json.loads(data))


def enrich(payment: Payment) -> Payment:
    return replace(payment, abroad=payment.shop % 10 == 0)


def score(payment: Payment) -> Payment:
    return replace(payment, risk=payment.cents // 400 + (50 if payment.abroad else 0))


def settle(payment: Payment) -> Payment:
    return replace(payment, charged_cents=payment.cents if payment.risk <= MAX_RISK else 0)


STREAMS = ["payments", "enriched", "scored", "settled"]
STAGES = {
    "enrich": ("payments", enrich, "enriched"),
    "score": ("enriched", score, "scored"),
    "settle": ("scored", settle, "settled"),
}


def setup(client: anabranch.Client) -> None:
    for stream in STREAMS:
        client.create_stream(stream, segments=4)


def work(client: anabranch.Client, name: str, commit_every: float) -> None:
    """One worker. A commit holds both what it wrote and how far it read, so each payment passes once."""
    source, step, output = STAGES[name]
    stage = client.stage(name, source=source, commit_every=commit_every)
    signal.signal(signal.SIGTERM, lambda *_: stage.stop())
    for batch in stage:
        for event in batch:
            batch.write(output, key=event.key, data=step(Payment.decode(event.data)).encode())


def shoppers() -> Iterator[Payment]:
    """Payments without end, and the same ones each time."""
    chance, numbers = random.Random(0), {f"card-{card}": count(1) for card in range(CARDS)}
    while True:
        card = f"card-{chance.randrange(CARDS)}"
        yield Payment(card, next(numbers[card]), chance.randrange(100, 20_000), chance.randrange(500))


def pay(client: anabranch.Client, payments: Iterable[Payment]) -> None:
    """The terminal numbers its payments, so after a crash it can start again from the first."""
    with client.named_writer("payments", "terminal") as terminal:
        for sequence, payment in enumerate(payments, start=1):
            terminal.write(sequence, key=payment.card, data=payment.encode())


def balances(payments: Iterable[Payment]) -> Counter[str]:
    booked, cents = Counter[str](), Counter[str]()
    for payment in payments:
        booked[payment.card] += 1
        if payment.number != booked[payment.card]:
            raise ValueError(f"{payment} came when number {booked[payment.card]} was due")
        cents[payment.card] += payment.charged_cents
    return cents


def audit(client: anabranch.Client, paid: int) -> None:
    """Waits until that many payments are settled, and then checks all that is."""
    sum(1 for _ in islice(client.reader("settled"), paid))
    found = balances(Payment.decode(event.data) for event in client.reader("settled", until="tail"))
    expected = balances(settle(score(enrich(payment))) for payment in islice(shoppers(), paid))
    if found != expected:
        raise ValueError(f"overcharged: {found - expected}; undercharged: {expected - found}")
    print(f"{paid} payments, {found.total() / 100:.2f} charged, and every balance is right to the cent.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("role", choices=["setup", *STAGES, "pay", "audit"])
    parser.add_argument("payments", type=int, nargs="?", default=100_000)
    parser.add_argument("--connect", default="localhost:7400")
    parser.add_argument("--commit-every", type=float, default=10)
    arguments = parser.parse_args()
    client = anabranch.connect(arguments.connect)
    match arguments.role:
        case "setup":
            setup(client)
        case "pay":
            pay(client, islice(shoppers(), arguments.payments))
        case "audit":
            audit(client, arguments.payments)
        case stage:
            work(client, stage, arguments.commit_every)


if __name__ == "__main__":
    main()

"""A fraud pipeline: terminals take card payments, and three stages enrich, score and settle them.

The stages keep a join, a sliding window and balances in their keyed state.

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
from collections.abc import Iterable, Iterator, MutableMapping
from dataclasses import dataclass, replace
from itertools import count, islice

import anabranch

CARDS = 1000
COUNTRIES = 2
MAX_RISK = 90

State = MutableMapping[bytes, bytes]


@dataclass(frozen=True)
class Payment:
    card: str
    number: int  # Counts the card's payments, so that the audit can see one lost, repeated or out of order.
    cents: int
    shop: int
    second: int = 0
    abroad: bool = False
    risk: int = 0
    charged_cents: int = 0
    balance_cents: int = 0

    def encode(self) -> str:
        return json.dumps(vars(self))

    @staticmethod
    def decode(data: bytes) -> "Payment":
        return Payment(**json.loads(data))


def enrich(state: State, source: str | None, card: bytes, data: bytes) -> list[Payment]:
    """A join. Two streams come in no set order, so a payment may have to wait for its card's home country."""
    home, waiting = json.loads(state.get(card, b"[null, []]"))
    if source == "cards":
        home = int(data)
    else:
        waiting.append(json.loads(data))
    ready = [] if home is None else [Payment(**fields) for fields in waiting]
    state[card] = json.dumps([home, waiting[len(ready) :]]).encode()
    return [replace(payment, abroad=payment.shop % COUNTRIES != home) for payment in ready]


def score(state: State, source: str | None, card: bytes, data: bytes) -> list[Payment]:
    """A sliding window: each of the card's other payments in the last minute adds to the risk."""
    payment = Payment.decode(data)
    recent = [second for second in json.loads(state.get(card, b"[]")) if second > payment.second - 60]
    state[card] = json.dumps([*recent, payment.second]).encode()
    return [replace(payment, risk=payment.cents // 400 + 30 * payment.abroad + 10 * len(recent))]


def settle(state: State, source: str | None, card: bytes, data: bytes) -> list[Payment]:
    payment = Payment.decode(data)
    charged = payment.cents if payment.risk <= MAX_RISK else 0
    balance = int(state.get(card, b"0")) + charged
    state[card] = str(balance).encode()
    return [replace(payment, charged_cents=charged, balance_cents=balance)]


STREAMS = ["cards", "payments", "enriched", "scored", "settled"]
STAGES = {
    "enrich": (["payments", "cards"], enrich, "enriched"),
    "score": (["enriched"], score, "scored"),
    "settle": (["scored"], settle, "settled"),
}


def setup(client: anabranch.Client) -> None:
    for stream in STREAMS:
        client.create_stream(stream, segments=4)


def work(client: anabranch.Client, name: str, commit_every: float) -> None:
    """One worker. A commit holds its output, its state and how far it read, so each payment counts once."""
    sources, step, output = STAGES[name]
    stage = client.stage(name, source=sources, commit_every=commit_every)
    signal.signal(signal.SIGTERM, lambda *_: stage.stop())
    for batch in stage:
        for event in batch:
            for payment in step(batch.state, batch.source, event.key, event.data):
                batch.write(output, key=event.key, data=payment.encode())


def home_of(card: str) -> str:
    return str(random.Random(card).randrange(COUNTRIES))


def rehearse(payments: Iterable[Payment]) -> Iterator[Payment]:
    """What the pipeline should put out: the same steps on plain dictionaries, where nothing can fail."""
    states: dict[str, State] = {name: {} for name in STAGES}
    for payment in payments:
        card = payment.card.encode()
        if payment.number == 1:
            enrich(states["enrich"], "cards", card, home_of(payment.card).encode())
        for name, (sources, step, _) in STAGES.items():
            [payment] = step(states[name], sources[0], card, payment.encode().encode())
        yield payment


def shoppers() -> Iterator[Payment]:
    """Payments without end, and the same ones each time."""
    chance, numbers = random.Random(0), {f"card-{card}": count(1) for card in range(CARDS)}
    for paid in count():
        card = f"card-{chance.randrange(CARDS)}"
        cents, shop = chance.randrange(100, 20_000), chance.randrange(500)
        yield Payment(card, next(numbers[card]), cents, shop, second=paid // 30)


def pay(client: anabranch.Client, payments: Iterable[Payment]) -> None:
    """The terminal numbers its payments, so after a crash it can start again from the first."""
    with client.named_writer("payments", "terminal") as terminal, client.writer("cards") as bank:
        for sequence, payment in enumerate(payments, start=1):
            terminal.write(sequence, key=payment.card, data=payment.encode())
            if payment.number == 1:
                bank.write(key=payment.card, data=home_of(payment.card))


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
    settled = [Payment.decode(event.data) for event in client.reader("settled", until="tail")]
    found, due = balances(settled), set(rehearse(islice(shoppers(), paid)))
    if wrong := due.symmetric_difference(settled):
        raise ValueError(f"{len(wrong)} payments are missing or wrong, such as {wrong.pop()}")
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

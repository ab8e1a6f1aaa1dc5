"""The client of Anabranch, a stream store for events that must never be lost, repeated or reordered.

    client = anabranch.connect("localhost:7400")
    for batch in client.stage("scoring", source="payments", commit_every=10):
        for event in batch:
            batch.write("scored", key=event.key, data=score(event.data))

These calls block. `anabranch.aio` has the same ones for asyncio. All spans of time are in seconds.
"""

import os

from . import _native
from ._native import Event, Tombstone
from .blocking import (
    Ack,
    Batch,
    Client,
    NamedWriter,
    Reader,
    Sink,
    SinkBatch,
    Stage,
    Transaction,
    Writer,
    connect,
)
from .errors import (
    AbortedError,
    AnabranchError,
    DeniedError,
    ForkedError,
    InUseError,
    NotAppliedError,
    OutcomeUnknownError,
    RefusedByStoreError,
    RefusedError,
    ReplacedError,
    StreamExistsError,
    TruncatedError,
    UnfinishedBatchError,
    UnknownStreamError,
    WaitTimeoutError,
    WriterForgottenError,
    WriterLockedError,
    WriterLostError,
)
from .positions import divide_position, join_positions
from .state import State
from .values import Autoscale, GroupInfo, KeyState, MemberInfo, Outcome, Skip, StreamInfo, Timer, WriteCounts

TOMBSTONE = Tombstone()
"""Write this as an event's data, to say that its key has been deleted."""

__all__ = [
    "TOMBSTONE",
    "AbortedError",
    "Ack",
    "AnabranchError",
    "Autoscale",
    "Batch",
    "Client",
    "DeniedError",
    "Event",
    "ForkedError",
    "GroupInfo",
    "InUseError",
    "KeyState",
    "MemberInfo",
    "NamedWriter",
    "NotAppliedError",
    "Outcome",
    "OutcomeUnknownError",
    "Reader",
    "RefusedByStoreError",
    "RefusedError",
    "ReplacedError",
    "Sink",
    "SinkBatch",
    "Skip",
    "Stage",
    "State",
    "StreamExistsError",
    "StreamInfo",
    "Timer",
    "Tombstone",
    "Transaction",
    "TruncatedError",
    "UnfinishedBatchError",
    "UnknownStreamError",
    "WaitTimeoutError",
    "WriteCounts",
    "Writer",
    "WriterForgottenError",
    "WriterLockedError",
    "WriterLostError",
    "connect",
    "divide_position",
    "join_positions",
]

os.register_at_fork(after_in_child=_native.forked)

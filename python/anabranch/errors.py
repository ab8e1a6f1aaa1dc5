"""How a request can fail. Every error is of one of three kinds, which tells what to do next."""


class AnabranchError(Exception):
    """The base of the three kinds."""


class NotAppliedError(AnabranchError):
    """Nothing happened, and the same request may succeed later."""


class RefusedError(AnabranchError):
    """Nothing happened, and the same request will never succeed."""


class OutcomeUnknownError(AnabranchError):
    """The request may or may not have taken effect."""


class AbortedError(RefusedError):
    """The transaction was aborted, and nothing of it will appear."""


class RefusedByStoreError(RefusedError):
    """The request was sound, but what it needs is gone or damaged, or its transaction was given up."""


class DeniedError(RefusedError):
    """The token is missing, unknown, revoked or expired, or lacks the right."""


class ForkedError(RefusedError):
    """The object belongs to the process that this one was forked from."""


class InUseError(RefusedError):
    """The change would take events, state or a position from a stage's group, and needs `force=True`."""


class ReplacedError(RefusedError):
    """Another has taken the worker's name, or its group has been deleted."""


class StreamExistsError(RefusedError):
    """A stream has that name already."""


class TruncatedError(RefusedError):
    """Retention or compaction has removed events that this read needs."""


class UnfinishedBatchError(RefusedError):
    """A stage went on to its next batch with the last unfinished, or used a batch when it must not."""


class UnknownStreamError(RefusedError):
    """No stream has that name."""


class WriterForgottenError(RefusedByStoreError):
    """That use of the writer's name is over. Replay none of its events."""


class WriterLockedError(RefusedByStoreError):
    """A restore has locked the writer's name. Open it with its generation, or else call `unlock_writer`."""


class WriterLostError(RefusedByStoreError):
    """A restore has lost that use of the writer's name. Open the name afresh, and replay its events."""


class WaitTimeoutError(TimeoutError):
    """A call's `timeout` has passed. Only the wait has ended, so this is of none of the three kinds."""


class _CallCancelledError(Exception):
    """The cause of a cancellation that ends a wait for the cluster, and so of a timeout that made it."""

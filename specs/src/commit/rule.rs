/// The rules that can be taken out, one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    // Logs and orders.
    ControllerSpeaksWhenDurable,
    ContainersSpeakWhenDurable,
    RepeatsChangeNothing,
    GapsAreRefused,
    /// A container keeps an order's result, instead of working it out again when asked again.
    ResultsAreKept,
    /// An order is complete when its steps have run, and not when it is accepted.
    CompletionIsNotAcceptance,

    // Receipts and the decision.
    /// A receipt is believed only with vouchers, which show that all it names is durable.
    VouchersAreMandatory,
    /// Once a detour has begun, the part before it keeps the length that had been acknowledged.
    LateAcknowledgementsAreIgnored,
    OlderOriginsFirst,
    EarlierPartsFirst,
    TargetsInLatestEpoch,
    /// An abort or a timeout does nothing to a transaction that is decided.
    OneOutcome,

    // Pieces.
    OnlyNamedRangesAreTaken,
    OnlyNamedRangesArePulled,
    OnlyTheTargetsKeysArePulled,
    /// A piece takes pulled events only from where it has got to.
    PullsContinueThePiece,
    /// A piece whose source is lost is merged as a marker, so that the steps behind it can run.
    DamageIsMerged,
    /// A holder says that a shadow is missing only once its log has shown that it is still the owner.
    OnlyOwnersSayMissing,
    /// A shadow that went with its stream is not missing. The target waits for its own order to delete.
    DeletedIsNotMissing,
    SweepAfterLastMerge,

    // Each segment's queue of steps.
    MergesQueue,
    MeasuresQueue,
    SealsQueue,
    OpensQueue,
    DeleteCancelsSteps,

    // Opening.
    BornClosed,
    PlannedSegmentsAreOpened,
    /// A segment that is planned after the stream was opened is born open.
    LaterSegmentsAreBornOpen,
    /// A sealed segment says so, and holds no write, even if it was never opened.
    SealedBeforeClosed,

    // Answers.
    OpenCommitsWaitForMerges,
    OpenCommitsWaitForPublishing,
    /// A commit that waits for seals goes on waiting for them if its stream is deleted.
    DeletionAnswersNoCommit,
    /// What an answer waits for depends on whether the stream was open at the decision, and not on whether it is now.
    OpenAtTheDecision,
    /// A commit is called readable only once its targets are published as well as merged.
    ReadableAfterPublishing,
    /// An epoch is published only once its predecessors are sealed…
    PublishAfterSeals,
    /// …and earlier epochs are published.
    PublishInOrder,
    CutAfterPublishing,
    /// A cut is refused if its stream is deleted before it is answered, since cancelled steps count as complete.
    DeletionRefusesCuts,

    // Scales of an open stream.
    SealsWaitForPulls,
    /// While a scale waits for pulls, no commit that adds pulls is decided…
    WaitingScalesHoldCommits,
    /// …nor between the end of those pulls and the seals.
    HoldsLastUntilTheSeals,
    /// The commits that a scale has held are decided with its seals, before another scale can hold them.
    HeldCommitsFollowTheSeals,
}

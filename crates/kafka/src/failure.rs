//! The store's errors, as Kafka's. A client acts on the code alone, so one that it would not retry is given only if true.

use anabranch_model::Error;
use anabranch_records::Flaw;
use kafka_protocol::ResponseError as Code;
use kafka_protocol::protocol::StrBytes;

/// A message may quote a client's text, and must fit in a string of the protocol.
const MAX_MESSAGE_BYTES: usize = 512;

/// For a batch that may be [late](crate::late). Its request gets no reply, and its connection is closed.
pub const OLD_CONNECTION: Code = Code::NetworkException;

pub type Outcome<T> = Result<T, Failure>;

#[derive(Clone, Debug)]
pub struct Failure {
    pub code: Code,
    message: StrBytes,
}

impl Failure {
    pub fn new(code: Code, message: impl ToString) -> Self {
        let message = message.to_string();
        Self { code, message: message[..message.floor_char_boundary(MAX_MESSAGE_BYTES)].to_owned().into() }
    }

    /// The client asks again which broker leads, and then tries there.
    pub fn try_again(why: impl ToString) -> Self {
        Self::new(Code::NotLeaderOrFollower, why)
    }

    pub fn old_connection() -> Self {
        Self::new(OLD_CONNECTION, "the request may be a late copy")
    }

    pub fn in_doubt() -> Self {
        Self::new(
            Code::RequestTimedOut,
            "the store has not answered in time; the request may have taken effect",
        )
    }

    /// For a transaction's coordinator, whose client must not give up while the outcome is open.
    pub fn of_store(error: Error) -> Self {
        Self::new(Code::CoordinatorNotAvailable, error)
    }

    #[must_use]
    pub fn with_code(self, code: Code) -> Self {
        Self { code, ..self }
    }

    /// For a call that is not about a partition, and so has no leader to look for.
    pub fn of_admin_call(self) -> Self {
        match self.code {
            Code::NotLeaderOrFollower => self.with_code(Code::RequestTimedOut),
            _ => self,
        }
    }
}

/// The code and the message of an outcome, as most replies have them.
pub fn error_fields<T>(outcome: &Outcome<T>) -> (i16, Option<StrBytes>) {
    outcome.as_ref().err().map_or((0, None), |failure| (failure.code.code(), Some(failure.message.clone())))
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let code = match error {
            Error::UnknownStream(_) | Error::NotFound(_) => Code::UnknownTopicOrPartition,
            Error::StreamExists(_) => Code::TopicAlreadyExists,
            Error::TooLarge { .. } => Code::MessageTooLarge,
            Error::Damaged(_) | Error::Unreadable(_) | Error::EventsLost { .. } => Code::KafkaStorageError,
            Error::InUse(_) | Error::OverQuota { .. } | Error::ClusterFull { .. } => Code::PolicyViolation,
            Error::Invalid(_) => Code::InvalidRequest,
            Error::Denied(_) => Code::TopicAuthorizationFailed,
            // That includes `Truncated`, since the next request will know of the new head.
            _ => Code::NotLeaderOrFollower,
        };
        Self::new(code, error)
    }
}

impl From<Flaw> for Failure {
    fn from(flaw: Flaw) -> Self {
        let code = match flaw {
            Flaw::Corrupt => Code::CorruptMessage,
            Flaw::OldFormat => Code::UnsupportedForMessageFormat,
            Flaw::UnknownCodec => Code::UnsupportedCompressionType,
            Flaw::TooLarge | Flaw::UnpacksTooLarge => Code::MessageTooLarge,
            Flaw::WrongTimeUnit => Code::InvalidTimestamp,
            Flaw::Invalid(_) => Code::InvalidRecord,
        };
        Self::new(code, flaw)
    }
}

//! An error as an answer. Its status follows its kind: 503 if nothing was applied, 504 if that is unknown, and
//! otherwise the refusal that fits best.

use anabranch_model::{Error, ErrorKind};
use axum::Json;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde_json::{Value, json};

pub type Answer<T = Json<Value>> = Result<T, Failure>;

/// A message may quote the request, and only large answers are counted.
const MAX_MESSAGE_BYTES: usize = 1 << 10;

pub struct Failure {
    status: StatusCode,
    kind: ErrorKind,
    message: String,
    /// The outcome is unknown, and no repeat will make it known.
    is_final: bool,
    /// Tells a generation that must be replayed from one that was forgotten.
    is_lost: bool,
    /// A restore has locked the writer's name.
    is_locked: bool,
}

impl Failure {
    pub fn refusal(status: StatusCode, message: impl ToString) -> Self {
        Self {
            status,
            kind: ErrorKind::Refused,
            message: message.to_string(),
            is_final: false,
            is_lost: false,
            is_locked: false,
        }
    }

    /// For a request that only reads, which can have changed nothing.
    pub fn harmless(error: Error) -> Self {
        error.without_effect().into()
    }

    pub fn is_refusal(&self) -> bool {
        self.kind == ErrorKind::Refused
    }

    pub fn json(&self) -> Value {
        let kind = match self.kind {
            ErrorKind::NotApplied => "not_applied",
            ErrorKind::Refused => "refused",
            ErrorKind::Unknown => "unknown",
        };
        let message = &self.message[..self.message.floor_char_boundary(MAX_MESSAGE_BYTES)];
        let mut json = json!({ "error": message, "kind": kind });
        if self.is_final {
            json["final"] = true.into();
        }
        if self.is_lost {
            json["lost"] = true.into();
        }
        if self.is_locked {
            json["locked"] = true.into();
        }
        json
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let status = match (&error, error.kind()) {
            (_, ErrorKind::NotApplied) => StatusCode::SERVICE_UNAVAILABLE,
            (_, ErrorKind::Unknown) => StatusCode::GATEWAY_TIMEOUT,
            (Error::Invalid(_) | Error::Malformed(_), _) => StatusCode::BAD_REQUEST,
            (Error::Denied(_) | Error::OverQuota { .. }, _) => StatusCode::FORBIDDEN,
            (Error::ClusterFull { .. }, _) => StatusCode::INSUFFICIENT_STORAGE,
            (Error::NotFound(_) | Error::UnknownStream(_), _) => StatusCode::NOT_FOUND,
            (Error::StreamExists(_) | Error::InUse(_) | Error::WriterLocked | Error::Superseded, _) => {
                StatusCode::CONFLICT
            }
            (Error::Truncated { .. } | Error::WriterForgotten | Error::WriterLost, _) => StatusCode::GONE,
            (Error::TooLarge { .. }, _) => StatusCode::PAYLOAD_TOO_LARGE,
            (_, ErrorKind::Refused) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let is_final = error.kind() == ErrorKind::Unknown && error.is_refusal();
        Self {
            status,
            kind: error.kind(),
            message: error.to_string(),
            is_final,
            is_lost: error == Error::WriterLost,
            is_locked: error == Error::WriterLocked,
        }
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let mut response = (self.status, Json(self.json())).into_response();
        if self.kind == ErrorKind::NotApplied {
            response.headers_mut().insert(header::RETRY_AFTER, HeaderValue::from(1));
        }
        if self.status == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

#[test]
fn a_program_can_tell_a_lost_generation_from_a_forgotten_one() {
    for (error, lost) in [(Error::WriterLost, json!(true)), (Error::WriterForgotten, Value::Null)] {
        let failure = Failure::from(error);
        assert_eq!((failure.status, &failure.json()["lost"]), (StatusCode::GONE, &lost));
    }
}

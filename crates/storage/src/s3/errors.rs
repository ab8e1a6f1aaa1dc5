//! What each of S3's errors means.
//!
//! S3 tells its errors apart by a code in an XML body. The status alone misleads: a missing bucket is a 404 as a missing
//! object is, an archived object is a 403 as a wrong key is, and a timeout is a 400.

use std::error::Error;
use std::iter::successors;

use http::StatusCode;
use object_store::client::HttpError;
use quick_xml::events::Event;
use serde::Deserialize;

/// A reason goes into every report of a host, and a proxy may answer with a whole web page.
const MAX_REASON_CHARS: usize = 400;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Meaning {
    Missing,
    /// The object exists, and cannot be read until it is restored.
    Archived,
    PastTheEnd,
    /// The very same request may succeed in a moment, so it is repeated.
    Transient,
    /// It would fail again until something changes, such as a credential, a policy or a clock. It says nothing of
    /// whether the object exists.
    Final,
}

#[derive(Debug, Deserialize, thiserror::Error)]
#[serde(rename_all = "PascalCase")]
#[error("S3 answered {} {code}: {message}", status.as_u16())]
pub struct ErrorResponse {
    #[serde(skip)]
    status: StatusCode,
    code: String,
    #[serde(default)]
    message: String,
    /// The bucket's, if the request was signed for another.
    #[serde(default)]
    pub region: Option<String>,
}

impl ErrorResponse {
    pub fn parse(status: StatusCode, body: &[u8]) -> Option<Self> {
        let parsed = has_root(body, "Error").then(|| quick_xml::de::from_reader(body).ok())??;
        Some(Self { status, ..parsed })
    }

    /// For a failed HEAD, whose answer has no body.
    pub fn of_status(status: StatusCode) -> Self {
        Self {
            status,
            code: status.canonical_reason().unwrap_or_default().into(),
            message: String::new(),
            region: None,
        }
    }

    pub fn meaning(&self) -> Meaning {
        match (self.code.as_str(), self.status.as_u16()) {
            ("NoSuchKey", _) => Meaning::Missing,
            ("InvalidObjectState", _) => Meaning::Archived,
            ("InvalidRange", _) | (_, 416) => Meaning::PastTheEnd,
            // The upload was damaged, cut short or slow on its way.
            ("BadDigest" | "XAmzContentSHA256Mismatch" | "IncompleteBody" | "RequestTimeout", _)
            // It met another request, or a bucket that is still being set up.
            | ("OperationAborted" | "ConditionalRequestConflict" | "TemporaryRedirect" | "Redirect", _)
            // The store is busy or failing. It may find that out after it has sent a status of 200.
            | ("InternalError" | "ServiceUnavailable" | "SlowDown" | "KMS.ThrottlingException", _)
            | (_, 408 | 429 | 500 | 502 | 503 | 504) => Meaning::Transient,
            _ => Meaning::Final,
        }
    }
}

/// Whether `body` is an XML document of this kind.
pub fn has_root(body: &[u8], name: &str) -> bool {
    let mut reader = quick_xml::Reader::from_reader(body);
    loop {
        match reader.read_event() {
            Ok(Event::Start(root) | Event::Empty(root)) => {
                return root.local_name().as_ref() == name.as_bytes();
            }
            Ok(Event::Eof) | Err(_) => return false,
            Ok(_) => {}
        }
    }
}

/// `None` for an answer without a code. Having no answer at all is transient.
pub fn meaning(error: &object_store::Error) -> Option<Meaning> {
    let unanswered = || cause::<HttpError>(error).map(|_| Meaning::Transient);
    cause(error).map(ErrorResponse::meaning).or_else(unanswered)
}

/// Whether the store has refused a body because it does not match its digest.
pub fn is_wrong_digest(error: &object_store::Error) -> bool {
    cause::<ErrorResponse>(error)
        .is_some_and(|it| matches!(&*it.code, "XAmzContentSHA256Mismatch" | "BadDigest" | "InvalidDigest"))
}

/// One line for an operator. The root cause comes first, since the outer errors often leave it out.
pub fn reason(error: &object_store::Error) -> String {
    let text = match (cause::<ErrorResponse>(error), causes(error).last()) {
        (Some(response), _) => response.to_string(),
        (None, Some(root)) => format!("{root}, in: {error}"),
        (None, None) => error.to_string(),
    };
    let printable =
        text.trim_end_matches([':', ' ']).chars().map(|it| if it.is_control() { ' ' } else { it });
    printable.take(MAX_REASON_CHARS).collect()
}

fn causes(error: &object_store::Error) -> impl Iterator<Item = &(dyn Error + 'static)> {
    successors(error.source(), |&error| error.source())
}

fn cause<T: Error + 'static>(error: &object_store::Error) -> Option<&T> {
    causes(error).find_map(|error| error.downcast_ref())
}

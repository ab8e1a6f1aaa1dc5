//! Request ids, which make a copy of an administrative call harmless however late it arrives.
//!
//! A client gets an id from the controller before it first sends such a call, and keeps it for every retry. The
//! controller then handles each id once, and never lets a call change what a call with a later id has dealt with.

use std::fmt;
use std::str::FromStr;

use anabranch_model::{Epoch, Error, RequestNumber, Result};
use serde::{Deserialize, Serialize};

use super::GroupDescription;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NewRequestId;

/// Asks what one of the caller's own requests did, whatever has happened since. There is a report only of a scale or a
/// reset that has been admitted, for as long as its id is good.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetRequestReport {
    pub request_id: RequestId,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum RequestReport {
    Scale { epoch: Epoch, segments: u32 },
    Reset { before: Box<GroupDescription>, after: Box<GroupDescription> },
}

/// A call that has one fails with `Error::Superseded` if a later request came first, and can then be sent again
/// under a new id. It fails with `Error::Forgotten` if the id is too old for the controller to tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId {
    pub number: RequestNumber,
    /// Tells apart requests that share a number. It is no secret, since each client's ids are kept apart.
    pub nonce: u64,
}

impl fmt::Display for RequestId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:016x}", self.number, self.nonce)
    }
}

impl FromStr for RequestId {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse = || {
            let (number, nonce) = text.split_once('-')?;
            Some(Self {
                number: RequestNumber(number.parse().ok()?),
                nonce: u64::from_str_radix(nonce, 16).ok()?,
            })
        };
        parse().ok_or_else(|| Error::Invalid(format!("{text:?} is not a request id")))
    }
}

//! A cut or a position as one word, which can be kept in a file or a shell variable.
//!
//! It has a checksum, because a mistyped one might otherwise name some other place.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};

use crate::formats::CUT;
use crate::{Checksum, Cut, Error, Position, Result, StreamId, StreamName, codec};

#[derive(Clone, Debug, PartialEq)]
pub struct Token(pub Cut);

impl Token {
    pub fn position_in(&self, stream: StreamId, name: &StreamName) -> Result<Position> {
        let position = self.0.positions.iter().find(|position| position.stream == stream);
        position
            .cloned()
            .ok_or_else(|| Error::Invalid(format!("that cut or position is of another stream than {name}")))
    }
}

impl From<Position> for Token {
    fn from(position: Position) -> Self {
        Self(Cut { positions: vec![position] })
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = codec::encode_versioned(CUT.version, &self.0);
        bytes.extend(Checksum::of(&bytes).0.to_le_bytes());
        f.write_str(&BASE64_URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for Token {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text.trim()).unwrap_or_default();
        let intact = bytes.split_last_chunk().filter(|(cut, sum)| Checksum::of(cut).0.to_le_bytes() == **sum);
        let broken = "this is not a whole cut or position, such as `anabranch cut` prints";
        let (cut, _) = intact.ok_or_else(|| Error::Invalid(broken.into()))?;
        Ok(Self(codec::decode_versioned(CUT, cut)?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_comes_back_unless_it_is_cut_short_or_mistyped() {
        let token = Token(Cut {
            positions: vec![Position { cluster: None, stream: StreamId(7), places: Vec::new() }],
        });
        let text = token.to_string();
        assert_eq!(format!("{text}\n").parse::<Token>().unwrap(), token);
        for at in 0..text.len() {
            assert!(text[..at].parse::<Token>().is_err());
            let typo = if &text[at..=at] == "x" { "y" } else { "x" };
            assert!([&text[..at], typo, &text[at + 1..]].concat().parse::<Token>().is_err());
        }
    }
}

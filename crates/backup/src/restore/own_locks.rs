//! Which names and tokens a restore has locked itself, as against those that an earlier restore had left locked in its backup.
//!
//! A lock does not say who made it, and the backup may be gone by the time that the restore is run again. So this is kept
//! beside the restore's cut, as lines of text: `token ID`, `stream ID`, and after that each `name HEX` in the stream.

use std::collections::{BTreeMap, BTreeSet};

use anabranch_model::{Error, Result, StreamId, TokenId, WriterName};

#[derive(Debug, Default, PartialEq, Eq)]
pub struct OwnLocks {
    pub tokens: Vec<TokenId>,
    /// Only for the streams that have an older lock. In any other, every lock is this restore's.
    pub names: BTreeMap<StreamId, BTreeSet<WriterName>>,
}

impl OwnLocks {
    /// Of all the backup's names, each with whether it is locked there.
    pub fn of_names(all: impl Iterator<Item = (StreamId, WriterName, bool)> + Clone) -> Self {
        let older =
            BTreeSet::from_iter(all.clone().filter(|it| it.2).map(|(stream, name, _)| (stream, name)));
        let mut names = BTreeMap::from_iter(older.iter().map(|&(stream, _)| (stream, BTreeSet::new())));
        for (stream, name, _) in all.filter(|&(stream, name, _)| !older.contains(&(stream, name))) {
            names.entry(stream).and_modify(|own| _ = own.insert(name));
        }
        Self { tokens: Vec::new(), names }
    }

    pub fn encode(&self) -> String {
        let mut text = String::from_iter(self.tokens.iter().map(|it| format!("token {}\n", it.0)));
        for (stream, names) in &self.names {
            text += &format!("stream {}\n", stream.0);
            text.extend(names.iter().map(|it| format!("name {:x}\n", u128::from_be_bytes(it.0))));
        }
        text
    }

    pub fn decode(text: &str) -> Result<Self> {
        let mut own = Self::default();
        let mut add = |line: &str| {
            match line.split_once(' ')? {
                ("token", id) => own.tokens.push(TokenId(id.parse().ok()?)),
                ("stream", id) => _ = own.names.insert(StreamId(id.parse().ok()?), BTreeSet::new()),
                ("name", hex) => {
                    let name = WriterName(u128::from_str_radix(hex, 16).ok()?.to_be_bytes());
                    own.names.last_entry()?.get_mut().insert(name);
                }
                _ => return None,
            }
            Some(())
        };
        let is_whole = text.lines().all(|line| add(line).is_some());
        is_whole.then_some(own).ok_or_else(|| Error::Damaged("the restore's list of its locks".into()))
    }
}

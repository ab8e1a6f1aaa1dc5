//! Which former members of a group may come back.
//!
//! A worker that was paused past its timeout should carry on by itself. One whose name another has taken should stop,
//! even if that other has gone too, or an old release could displace its successor. No promise rests on this: a member
//! that rejoins starts from the committed positions and state, as any newcomer does.

use std::collections::VecDeque;

use anabranch_model::{Checksum, Generation, MemberName};
use serde::{Deserialize, Serialize};

/// After this many others have left, a name counts as taken only while a member has it.
const REMEMBERED_NAMES: usize = 256;

#[derive(Serialize, Deserialize)]
pub struct Rejoins {
    /// Members up to this one were in an earlier group of this name, or were removed by an administrator.
    floor: Generation,
    /// Names that have left, oldest first, each with the generation with which its last holder first joined.
    departed: VecDeque<(Checksum, Generation)>,
}

impl Rejoins {
    pub fn after(floor: Generation) -> Self {
        Self { floor, departed: VecDeque::new() }
    }

    pub fn bytes(&self) -> u64 {
        (self.departed.len() * size_of::<(Checksum, Generation)>()) as u64
    }

    /// `holder` is the first generation of whoever has the name now.
    pub fn allows(&self, name: &MemberName, first: Generation, holder: Option<Generation>) -> bool {
        let name = digest(name);
        let last_holder = holder.or_else(|| self.departed.iter().find(|it| it.0 == name).map(|it| it.1));
        first > self.floor && last_holder.is_none_or(|last| last == first)
    }

    pub fn note_departure(&mut self, name: &MemberName, first: Generation) {
        let name = digest(name);
        self.departed.retain(|it| it.0 != name);
        if self.departed.len() == REMEMBERED_NAMES {
            self.departed.pop_front();
        }
        self.departed.push_back((name, first));
    }
}

fn digest(name: &MemberName) -> Checksum {
    Checksum::of(name.as_str().as_bytes())
}

//! Turns an input into choices. Once the input is used up, every choice is the mildest.

use anabranch_model::codec;
use serde::{Serialize, de::DeserializeOwned};

const EDGES: [u64; 10] =
    [0, 1, 255, 1 << 16, 1 << 31, u32::MAX as u64, 1 << 32, 1 << 63, u64::MAX - 1, u64::MAX];

pub struct Dice<'a>(pub &'a [u8]);

impl<'a> Dice<'a> {
    pub(crate) fn has_more(&self) -> bool {
        !self.0.is_empty()
    }

    pub(crate) fn byte(&mut self) -> u8 {
        self.0.split_off_first().copied().unwrap_or(0)
    }

    pub(crate) fn below(&mut self, limit: usize) -> usize {
        let bytes = if limit > 256 { 3 } else { 1 };
        (0..bytes).fold(0, |number, _| number << 8 | usize::from(self.byte())) % limit.max(1)
    }

    pub(crate) fn one_in(&mut self, chances: usize) -> bool {
        self.below(chances) == chances - 1
    }

    pub(crate) fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.below(options.len())].clone()
    }

    pub(crate) fn bytes(&mut self, limit: usize) -> &'a [u8] {
        let length = self.below(limit).min(self.0.len());
        self.0.split_off(..length).unwrap_or_default()
    }

    pub(crate) fn edge(&mut self) -> u64 {
        self.pick(&EDGES)
    }

    /// Changes one of the numbers that an encoded value is made of, be it a field, a tag or a length.
    pub(crate) fn bend_bytes(&mut self, encoded: &[u8]) -> Vec<u8> {
        let mut words = Vec::from_iter(encoded.split_inclusive(|byte| byte & 0x80 == 0).map(<[u8]>::to_vec));
        if words.is_empty() {
            return self.bytes(8).to_vec();
        }
        let (at, other) = (self.below(words.len()), self.below(words.len()));
        let number = codec::decode::<u64>(&words[at]).unwrap_or(0);
        match self.below(8) {
            0 => words[at] = codec::encode(&number.wrapping_add(1)),
            1 => words[at] = codec::encode(&number.wrapping_sub(1)),
            2 => words[at] = words[other].clone(),
            3 => words.swap(at, other),
            4 => words[at] = codec::encode(&u64::from(self.byte())),
            _ => words[at] = codec::encode(&self.edge()),
        }
        words.concat()
    }

    /// Half of the time, bends a value into another of its type.
    pub(crate) fn bend<T: Serialize + DeserializeOwned>(&mut self, mut value: T) -> T {
        for _ in 0..self.pick(&[0, 0, 0, 1, 2, 5]) {
            value = codec::decode_next(&mut &self.bend_bytes(&codec::encode(&value))[..]).unwrap_or(value);
        }
        value
    }

    /// Does to stored bytes what a bad disk might.
    pub(crate) fn spoil(&mut self, bytes: &mut [u8]) {
        let length = self.pick(&[1, 1, 4, 32, 512]).min(bytes.len());
        let used = bytes.iter().rposition(|byte| *byte != 0).map_or(0, |last| last + 1);
        let [from, to] = [(); 2].map(|()| self.below(used).min(bytes.len() - length));
        match self.below(4) {
            0 => bytes[to..][..length].iter_mut().for_each(|byte| *byte ^= self.byte()),
            1 => bytes[to..][..length].fill(self.pick(&[0, 255])),
            2 => bytes.copy_within(from..from + length, to),
            _ => bytes[to..].fill(0),
        }
    }
}

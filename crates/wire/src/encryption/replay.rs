//! Accepts each packet number once at most, in a fixed amount of memory. It is the sliding window of RFC 6479.

/// A number is refused if it has been accepted before, or lies too far below the highest to tell: at least 64 times
/// one less than `WORDS`.
#[derive(Clone)]
pub struct ReplayWindow<const WORDS: usize> {
    newest_word: u64,
    /// A ring, with one bit for each number.
    accepted: [u64; WORDS],
}

impl<const WORDS: usize> Default for ReplayWindow<WORDS> {
    fn default() -> Self {
        Self { newest_word: 0, accepted: [0; WORDS] }
    }
}

impl<const WORDS: usize> ReplayWindow<WORDS> {
    /// Only the number of a packet that has proved authentic may be offered, since a high one shuts out the rest.
    pub fn accept(&mut self, number: u64) -> bool {
        let (word, bit, words) = (number / 64, 1 << (number % 64), WORDS as u64);
        if word + words <= self.newest_word {
            return false;
        }
        for entering in (self.newest_word + 1..=word).take(WORDS) {
            self.accepted[(entering % words) as usize] = 0;
        }
        self.newest_word = self.newest_word.max(word);
        let bits = &mut self.accepted[(word % words) as usize];
        let is_new = *bits & bit == 0;
        *bits |= bit;
        is_new
    }
}

//! The library that encrypts records, which is whichever is faster on this processor.
//!
//! AWS-LC's AES-GCM is twice as fast as ring's with AVX-512. Without that it uses no vector AES at all, and ring's does.

use aws_lc_rs::aead as aws;
use ring::aead::{self, Aad, LessSafeKey, Nonce, UnboundKey};

use super::{HEADER_BYTES, TAG_BYTES};

/// A nonce that has not been used with this key, and the record's header.
pub struct Context(pub [u8; aead::NONCE_LEN], pub [u8; HEADER_BYTES]);

pub enum Key {
    Ring(Box<LessSafeKey>),
    AwsLc(aws::LessSafeKey),
}

impl Key {
    pub fn new(algorithm: &'static aead::Algorithm, key: &[u8]) -> Self {
        if algorithm == &aead::AES_128_GCM && has_aes_in_avx512() {
            Self::aws_lc(key)
        } else {
            Self::ring(algorithm, key)
        }
    }

    fn ring(algorithm: &'static aead::Algorithm, key: &[u8]) -> Self {
        Self::Ring(LessSafeKey::new(UnboundKey::new(algorithm, key).expect("a key fits its cipher")).into())
    }

    fn aws_lc(key: &[u8]) -> Self {
        Self::AwsLc(aws::LessSafeKey::new(
            aws::UnboundKey::new(&aws::AES_128_GCM, key).expect("a key fits its cipher"),
        ))
    }

    /// Fills `body` with the encrypted content and `kind`, and the tag. Without a `source`, the content is there already.
    pub fn seal(&self, Context(nonce, header): Context, source: Option<&[u8]>, kind: u8, body: &mut [u8]) {
        let content_bytes = body.len() - 1 - TAG_BYTES;
        match self {
            Self::Ring(key) => {
                source.inspect(|source| body[..content_bytes].copy_from_slice(source));
                body[content_bytes] = kind;
                let (text, tag) = body.split_at_mut(content_bytes + 1);
                let sealed = key.seal_in_place_separate_tag(
                    Nonce::assume_unique_for_key(nonce),
                    Aad::from(header),
                    text,
                );
                tag.copy_from_slice(sealed.expect("a record is not too long").as_ref());
            }
            Self::AwsLc(key) => {
                let (nonce, aad) = (aws::Nonce::assume_unique_for_key(nonce), aws::Aad::from(header));
                let (content, rest) = body.split_at_mut(content_bytes);
                let sealed = match source {
                    Some(source) => key.seal_out_of_place_scatter(nonce, aad, source, content, &[kind], rest),
                    None => key.seal_in_place_scatter(nonce, aad, content, &[kind], rest),
                };
                sealed.expect("a record fits its content");
            }
        }
    }

    /// If `area[start..]` is authentic, gives its plaintext, which is then at the front of `area`.
    pub fn open<'a>(
        &self,
        Context(nonce, header): Context,
        area: &'a mut [u8],
        start: usize,
    ) -> Option<&'a mut [u8]> {
        match self {
            Self::Ring(key) => {
                key.open_within(Nonce::assume_unique_for_key(nonce), Aad::from(header), area, start..).ok()
            }
            Self::AwsLc(key) => key
                .open_within(aws::Nonce::assume_unique_for_key(nonce), aws::Aad::from(header), area, start..)
                .ok(),
        }
    }
}

#[cfg(target_arch = "x86_64")]
fn has_aes_in_avx512() -> bool {
    is_x86_feature_detected!("avx512vl") && is_x86_feature_detected!("vaes")
}

#[cfg(not(target_arch = "x86_64"))]
fn has_aes_in_avx512() -> bool {
    false
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The other tests use only the library that suits their machine.
    #[test]
    fn both_libraries_make_the_same_records_and_refuse_a_changed_one() {
        let keys = [Key::ring(&aead::AES_128_GCM, &[7; 16]), Key::aws_lc(&[7; 16])];
        let context = || Context([1; 12], [2; HEADER_BYTES]);
        for bytes in [0, 1, 15, 16, 1000, 16 << 10] {
            let content = Vec::from_iter((0..bytes).map(|it| it as u8));
            let mut bodies = Vec::new();
            for (key, is_in_place) in keys.iter().flat_map(|key| [(key, false), (key, true)]) {
                let mut body = if is_in_place { content.clone() } else { Vec::new() };
                body.resize(bytes + 1 + TAG_BYTES, 0);
                key.seal(context(), (!is_in_place).then_some(&content), 23, &mut body);
                let mut area = [&[0; 3], &body[..]].concat();
                assert!(key.open(Context([1; 12], [3; HEADER_BYTES]), &mut area.clone(), 3).is_none());
                assert_eq!(key.open(context(), &mut area, 3).unwrap(), [&content[..], &[23]].concat());
                bodies.push(body);
            }
            assert!(bodies.iter().all(|body| *body == bodies[0]));
        }
    }
}

//! A record's cipher, from the library that is faster on this processor.
//!
//! AWS-LC uses vector AES instructions only together with AVX-512. On a processor that has the first
//! without the second, such as AMD's Milan, ring is twice as fast. Elsewhere it is no faster, or slower.
//! See journal/small-write.md.

use aws_lc_rs::aead as aws;
use ring::aead as ring;

pub const NONCE_BYTES: usize = aws::NONCE_LEN;
/// The same for all of TLS 1.3's ciphers that we offer.
pub const TAG_BYTES: usize = 16;

pub enum Cipher {
    AwsLc(aws::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

fn is_ring_faster() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

impl Cipher {
    /// Returns `None` if the key has the wrong length.
    pub fn new(algorithm: &'static aws::Algorithm, key: &[u8]) -> Option<Self> {
        match *algorithm == aws::AES_128_GCM && is_ring_faster() {
            true => Self::ring_aes_128(key),
            false => Self::aws_lc(algorithm, key),
        }
    }

    fn aws_lc(algorithm: &'static aws::Algorithm, key: &[u8]) -> Option<Self> {
        Some(Self::AwsLc(aws::LessSafeKey::new(aws::UnboundKey::new(algorithm, key).ok()?)))
    }

    fn ring_aes_128(key: &[u8]) -> Option<Self> {
        let key = ring::UnboundKey::new(&ring::AES_128_GCM, key).ok()?;
        Some(Self::Ring(ring::LessSafeKey::new(key).into()))
    }

    /// Appends `content` and then `last`, both encrypted, and the tag.
    pub fn seal(
        &self,
        nonce: [u8; NONCE_BYTES],
        header: &[u8],
        content: &[u8],
        last: u8,
        out: &mut Vec<u8>,
    ) {
        const FITS: &str = "a record is within the cipher's limits";
        match self {
            Self::AwsLc(key) => {
                let (nonce, header) =
                    (aws::Nonce::assume_unique_for_key(nonce), aws::Aad::from(header));
                key.seal_out_of_place_append(nonce, header, content, &[last], out).expect(FITS);
            }
            Self::Ring(key) => {
                let (nonce, header) =
                    (ring::Nonce::assume_unique_for_key(nonce), ring::Aad::from(header));
                let start = out.len();
                out.extend_from_slice(content);
                out.push(last);
                let tag = key.seal_in_place_separate_tag(nonce, header, &mut out[start..]);
                out.extend_from_slice(tag.expect(FITS).as_ref());
            }
        }
    }

    /// Decrypts `body` where it is. Returns `None` if it is not authentic.
    pub fn open<'a>(
        &self,
        nonce: [u8; NONCE_BYTES],
        header: &[u8],
        body: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        match self {
            Self::AwsLc(key) => {
                let nonce = aws::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, aws::Aad::from(header), body).ok()
            }
            Self::Ring(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(nonce);
                key.open_in_place(nonce, ring::Aad::from(header), body).ok()
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_libraries_make_the_same_records_and_refuse_changed_ones() {
        let (key, nonce) = ([7; 16], [9; NONCE_BYTES]);
        let both = [Cipher::aws_lc(&aws::AES_128_GCM, &key), Cipher::ring_aes_128(&key)]
            .map(Option::unwrap);
        for len in [0, 1, 90, 4700, 1 << 14] {
            let content = Vec::from_iter((0..len).map(|it| it as u8));
            let [sealed, other] = both.each_ref().map(|cipher| {
                let mut out = b"head".to_vec();
                cipher.seal(nonce, b"head", &content, 23, &mut out);
                out
            });
            assert_eq!(sealed, other);
            let body = || sealed[4..].to_vec();
            assert_eq!(body().len(), len + 1 + TAG_BYTES);
            for cipher in &both {
                assert_eq!(
                    cipher.open(nonce, b"head", &mut body()).unwrap(),
                    [&content[..], &[23]].concat()
                );
                assert!(cipher.open(nonce, b"heap", &mut body()).is_none());
                let mut changed = body();
                changed[len / 2] ^= 1;
                assert!(cipher.open(nonce, b"head", &mut changed).is_none());
            }
        }
    }
}

//! The recovery key, which reads an archive, and the archive key, which only writes one.

use std::fmt;
use std::str::FromStr;

use data_encoding::BASE32_NOPAD_VISUAL;
use hpke::aead::ExportOnlyAead;
use hpke::kdf::HkdfSha256;
use hpke::kem::XWing;
use hpke::{Deserializable, Kem, OpModeR, OpModeS, Serializable};
use rand::{CryptoRng, RngExt};
use sorrel_wire::aead::AeadKey;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::text::clean_pasted_text;
use zeroize::Zeroizing;

use crate::base::error::ArchiveError;
use crate::base::identity::Secret;

/// The length of an X-Wing ciphertext.
pub(super) const ENCAPSULATED_KEY_BYTES: usize = 1120;

const HPKE_INFO: &[u8] = b"sorrel1 archive segment";
const CHECKSUM_BYTES: usize = 2;

// The first byte of each key's text form. A later format takes new values.
const RECOVERY_KEY_PREFIX: u8 = 1;
const ARCHIVE_KEY_PREFIX: u8 = 2;

/// The 256 random bits that read an archive. The user writes them down, and no device stores them.
///
/// Its text is 14 groups of 4 characters. Parsing ignores whitespace, dashes and letter case.
#[derive(Clone)]
pub struct RecoveryKey(Secret);

/// Writes the segments of an archive, and cannot read them. A device may store it.
///
/// Parsing also accepts a [`RecoveryKey`].
#[derive(Clone)]
pub struct ArchiveKey {
    public_key: <XWing as Kem>::PublicKey,
    /// Keeps the archive's host, which may learn `public_key`, from writing segments.
    secret: Secret,
}

impl RecoveryKey {
    /// Returns a new key.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        Self(Secret(rng.random()))
    }

    /// Returns the key with which devices export.
    pub fn derive_archive_key(&self) -> ArchiveKey {
        ArchiveKey {
            public_key: self.derive_key_pair().1,
            secret: self.0.derive("archive secret", &[]),
        }
    }

    /// Returns the key of the segment that begins with `encapsulated_key`.
    pub(super) fn decapsulate_key(&self, encapsulated_key: &[u8]) -> Option<AeadKey> {
        let context = hpke::setup_receiver::<ExportOnlyAead, HkdfSha256, XWing>(
            &OpModeR::Base,
            &self.derive_key_pair().0,
            &Deserializable::from_bytes(encapsulated_key).ok()?,
            HPKE_INFO,
        );
        let mut exported = Secret([0; 32]);
        context.ok()?.export(&[], &mut exported.0).ok()?;
        Some(self.derive_archive_key().derive_segment_key(&exported))
    }

    fn derive_key_pair(&self) -> (<XWing as Kem>::PrivateKey, <XWing as Kem>::PublicKey) {
        XWing::derive_keypair(&self.0.derive("archive key pair", &[]).0)
    }
}

impl ArchiveKey {
    /// Returns the key of a new segment, and its encapsulation.
    pub(super) fn encapsulate_key(
        &self,
        rng: &mut impl CryptoRng,
    ) -> Result<(AeadKey, Vec<u8>), ArchiveError> {
        let (encapsulated_key, context) = hpke::setup_sender_with_rng::<
            ExportOnlyAead,
            HkdfSha256,
            XWing,
        >(
            &OpModeS::Base, &self.public_key, HPKE_INFO, rng
        )
        .map_err(|_| ArchiveError::MalformedKey)?;
        let mut exported = Secret([0; 32]);
        (context.export(&[], &mut exported.0)).expect("32 bytes are within the limit");
        Ok((
            self.derive_segment_key(&exported),
            encapsulated_key.to_bytes().to_vec(),
        ))
    }

    pub(super) fn derive_cursor_key(&self) -> AeadKey {
        AeadKey::new(&self.secret.derive("archive cursor key", &[]).0)
    }

    fn derive_segment_key(&self, exported: &Secret) -> AeadKey {
        AeadKey::new(&self.secret.derive("archive segment key", &exported.0).0)
    }
}

impl fmt::Display for RecoveryKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = encode_key(RECOVERY_KEY_PREFIX, &self.0.0);
        for start in (0..text.len()).step_by(4) {
            let separator = if start == 0 { "" } else { "-" };
            write!(formatter, "{separator}{}", &text[start..start + 4])?;
        }
        Ok(())
    }
}

impl fmt::Display for ArchiveKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = Zeroizing::new([&self.secret.0[..], &self.public_key.to_bytes()].concat());
        formatter.write_str(&encode_key(ARCHIVE_KEY_PREFIX, &bytes))
    }
}

impl fmt::Debug for RecoveryKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RecoveryKey(..)")
    }
}

impl fmt::Debug for ArchiveKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ArchiveKey(..)")
    }
}

impl FromStr for RecoveryKey {
    type Err = ArchiveError;

    fn from_str(text: &str) -> Result<Self, ArchiveError> {
        match decode_key(text).as_deref().map(Vec::as_slice) {
            Some([RECOVERY_KEY_PREFIX, bytes @ ..]) => Ok(Self(Secret(
                bytes.try_into().map_err(|_| ArchiveError::MalformedKey)?,
            ))),
            Some([ARCHIVE_KEY_PREFIX, ..]) => Err(ArchiveError::WriteOnlyKey),
            _ => Err(ArchiveError::MalformedKey),
        }
    }
}

impl FromStr for ArchiveKey {
    type Err = ArchiveError;

    fn from_str(text: &str) -> Result<Self, ArchiveError> {
        let bytes = decode_key(text).ok_or(ArchiveError::MalformedKey)?;
        let Some((secret, public_key)) = bytes
            .strip_prefix(&[ARCHIVE_KEY_PREFIX])
            .and_then(<[u8]>::split_first_chunk)
        else {
            return Ok(text.parse::<RecoveryKey>()?.derive_archive_key());
        };
        Ok(Self {
            public_key: Deserializable::from_bytes(public_key)
                .map_err(|_| ArchiveError::MalformedKey)?,
            secret: Secret(*secret),
        })
    }
}

fn encode_key(prefix: u8, key: &[u8]) -> Zeroizing<String> {
    let checksum = compute_checksum(prefix, key);
    let bytes = Zeroizing::new([&[prefix], key, &checksum].concat());
    Zeroizing::new(BASE32_NOPAD_VISUAL.encode(&bytes))
}

/// Returns the prefix and the key, if the checksum matches.
fn decode_key(text: &str) -> Option<Zeroizing<Vec<u8>>> {
    let text = Zeroizing::new(
        clean_pasted_text(text)
            .replace(is_dash, "")
            .to_ascii_uppercase(),
    );
    let mut bytes = Zeroizing::new(BASE32_NOPAD_VISUAL.decode(text.as_bytes()).ok()?);
    let (content, checksum) = bytes.split_last_chunk()?;
    let (&prefix, key) = content.split_first()?;
    (compute_checksum(prefix, key) == *checksum).then_some(())?;
    let length = content.len();
    bytes.truncate(length);
    Some(bytes)
}

/// Word processors replace a hyphen with one of the others.
fn is_dash(character: char) -> bool {
    matches!(character, '-' | '\u{2010}'..='\u{2015}' | '\u{2212}')
}

fn compute_checksum(prefix: u8, key: &[u8]) -> [u8; CHECKSUM_BYTES] {
    derive_bytes("archive key checksum", &[&[prefix], key])
}

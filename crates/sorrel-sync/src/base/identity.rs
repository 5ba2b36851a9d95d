//! A device's keys, all derived from one seed, and the public public identity that the roster lists.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use data_encoding::{BASE32_NOPAD_VISUAL, HEXLOWER_PERMISSIVE};
use ed25519_dalek::Sha512;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::primitives::X25519Key;
use sorrel_wire::signature::{Signature, SigningKey, VerifyingKey};
use sorrel_wire::text::clean_pasted_text;
use sorrel_wire::{ReadKey, ReadProof, WriteKey, WriteSecret, codec, define_opaque_bytes};

/// Longest device name, in bytes of UTF-8.
pub const MAX_NAME_BYTES: usize = 128;

const LINK_CODE_VERSION: u8 = 1;
const LINK_CODE_CHECKSUM_BYTES: usize = 4;

/// Identifies a device: a hash of its public identity, shown as 32 hexadecimal digits.
#[derive(
    Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize, minicbor::Encode, minicbor::Decode,
)]
#[cbor(transparent)]
pub struct DeviceId(#[cbor(n(0), with = "minicbor::bytes")] pub [u8; 16]);

/// The order of the bytes. The derived one calls `memcmp` in every lookup of a peer.
impl Ord for DeviceId {
    fn cmp(&self, other: &Self) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for DeviceId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// What a new device shows, so that a member can add it to a group.
///
/// The first group that uses the code gets the device, so pass it over a private channel.
/// Parsing ignores whitespace, hyphens and letter case.
#[derive(Clone)]
pub struct LinkCode {
    pub(crate) public_identity: PublicIdentity,
    pub(crate) relay_tag: RelayTag,
}

/// Tells relays apart in a link code. It catches a mistaken URL, and is no defense against an attacker.
pub(crate) type RelayTag = [u8; 4];

/// Text that is not a valid device ID, link code or cursor.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ParseError {
    /// Not 32 hexadecimal digits.
    #[error("a device ID has 32 hexadecimal digits")]
    DeviceId,

    /// Not a cursor from an inbox entry.
    #[error("a cursor has 32 hexadecimal digits, as printed with an inbox entry")]
    Cursor,

    /// Not the ID of a blob.
    #[error("a blob's ID has 112 hexadecimal digits")]
    RecordId,

    /// The checksum does not match.
    #[error("the link code is incomplete or has a typing error")]
    LinkCode,

    /// A newer release made the code.
    #[error("link code version={version} is not supported; expected version={LINK_CODE_VERSION}")]
    LinkCodeVersion {
        /// The version in the code.
        version: u8,
    },
}

define_opaque_bytes! {
    /// Symmetric key material.
    #[derive(zeroize::ZeroizeOnDrop)]
    pub(crate) struct Secret(32);
}

/// What every member knows about a device.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PublicIdentity {
    pub verifying_key: VerifyingKey,
    pub agreement_key: [u8; 32],
    /// Writes to the device's first mailbox of format version 1. The device ID covers it.
    #[serde(rename = "home_write_key")]
    pub initial_write_key: WriteKey,
    /// Determines the slots in which a group reserves and welcomes the device.
    #[serde(rename = "introduction_secret")]
    pub bootstrap_secret: Secret,
    pub name: String,
}

/// A device's private keys.
pub(crate) struct Identity {
    pub device_id: DeviceId,
    pub public_identity: PublicIdentity,
    pub signing_key: SigningKey,
    seed: Secret,
}

impl Identity {
    pub fn new(seed: Secret, name: String) -> Self {
        let signing_key = SigningKey::from_seed(&seed.derive("signing key", &[]).0);
        let public_identity = PublicIdentity {
            verifying_key: signing_key.get_verifying_key(),
            agreement_key: derive_agreement_key(&seed).get_public_key(),
            initial_write_key: derive_read_key(&seed, 0).derive_write_key(),
            bootstrap_secret: seed.derive("introduction", &[]),
            name,
        };
        Self {
            device_id: public_identity.derive_device_id(),
            public_identity,
            signing_key,
            seed,
        }
    }

    /// Proves the ownership of the mailbox that `blinding` and `write_secret` determine.
    pub fn prove_ownership(&self, blinding: &Secret, write_secret: WriteSecret) -> ReadProof {
        let mut key = ExpandedSecretKey::from(&self.seed.derive("signing key", &[]).0);
        key.scalar += Scalar::from_bytes_mod_order(blinding.0);
        // A nonce that repeated under two public keys would reveal the private key.
        key.hash_prefix = self.seed.derive("blinded nonce key", &blinding.0).0;
        let reader_key = ed25519_dalek::VerifyingKey::from(&key);
        let signature = raw_sign::<Sha512>(&key, &write_secret.derive_proof_digest(), &reader_key);
        ReadProof {
            write_secret,
            reader_key: VerifyingKey(reader_key.to_bytes()),
            signature: Signature([*signature.r_bytes(), *signature.s_bytes()]),
        }
    }

    pub fn get_seed(&self) -> &Secret {
        &self.seed
    }

    pub fn get_agreement_key(&self) -> AgreementKey {
        derive_agreement_key(&self.seed)
    }

    /// Derives a secret that only this device can compute.
    pub fn derive_secret(&self, label: &str, input: &[u8]) -> Secret {
        self.seed.derive(label, input)
    }

    /// Computes the secret that this device shares with the owner of `public_identity`.
    pub fn derive_shared_secret(&self, public_identity: &PublicIdentity) -> Secret {
        // The IDs keep a public identity that copies another's `agreement_key` from sharing its secrets.
        let mut device_ids = [self.device_id.0, public_identity.derive_device_id().0];
        device_ids.sort_unstable();
        let shared = self
            .get_agreement_key()
            .agree(&public_identity.agreement_key);
        Secret(derive_bytes(
            "identity link",
            &[device_ids.as_flattened(), &shared.0],
        ))
    }
}

/// An X25519 private key.
pub(crate) struct AgreementKey(X25519Key);

impl AgreementKey {
    pub fn new(secret: &Secret) -> Self {
        Self(X25519Key::new(&secret.0))
    }

    pub fn get_public_key(&self) -> [u8; 32] {
        self.0.compute_public_key()
    }

    /// A low-order `public_key` gives zeros, which exposes only what is sent to its owner.
    pub fn agree(&self, public_key: &[u8; 32]) -> Secret {
        Secret(*self.0.agree(public_key).unwrap_or_default())
    }
}

impl Secret {
    pub fn derive(&self, label: &str, input: &[u8]) -> Self {
        Self(derive_bytes(label, &[&self.0, input]))
    }
}

impl PublicIdentity {
    /// Hashes every field, so that one ID has one public identity whatever the order of the roster's entries.
    pub fn derive_device_id(&self) -> DeviceId {
        DeviceId(derive_bytes("device id", &[&codec::encode(self)]))
    }

    /// Derives the public key of [`Identity::prove_ownership`]. Without `blinding`, it cannot be tied
    /// to this public identity or to another blinded key.
    pub fn derive_reader_key(&self, blinding: &Secret) -> VerifyingKey {
        let point = CompressedEdwardsY(self.verifying_key.0).decompress();
        let offset = EdwardsPoint::mul_base(&Scalar::from_bytes_mod_order(blinding.0));
        VerifyingKey((point.unwrap_or_default() + offset).compress().0)
    }
}

impl LinkCode {
    /// Returns the ID of the device that shows this code.
    pub fn get_device_id(&self) -> DeviceId {
        self.public_identity.derive_device_id()
    }
}

impl fmt::Display for LinkCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = codec::encode(&(LINK_CODE_VERSION, self.relay_tag, &self.public_identity));
        bytes.extend(compute_checksum(&bytes));
        // Upper-case base32 fits the alphanumeric mode of a QR code.
        formatter.write_str(&BASE32_NOPAD_VISUAL.encode(&bytes))
    }
}

impl fmt::Debug for LinkCode {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("LinkCode(..)")
    }
}

impl FromStr for LinkCode {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        let digits = clean_pasted_text(text)
            .replace('-', "")
            .to_ascii_uppercase();
        let bytes = BASE32_NOPAD_VISUAL.decode(digits.as_bytes());
        let bytes = bytes.map_err(|_| ParseError::LinkCode)?;
        let content = match bytes.split_last_chunk() {
            Some((content, checksum)) if *checksum == compute_checksum(content) => content,
            _ => return Err(ParseError::LinkCode),
        };
        match content {
            [LINK_CODE_VERSION, body @ ..] => (codec::decode::<(RelayTag, PublicIdentity)>(body)
                .ok())
            .filter(|(_, public_identity)| public_identity.name.len() <= MAX_NAME_BYTES)
            .map(|(relay_tag, public_identity)| Self {
                public_identity,
                relay_tag,
            })
            .ok_or(ParseError::LinkCode),
            &[version, ..] => Err(ParseError::LinkCodeVersion { version }),
            [] => Err(ParseError::LinkCode),
        }
    }
}

impl fmt::Display for DeviceId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&HEXLOWER_PERMISSIVE.encode(&self.0))
    }
}

impl fmt::Debug for DeviceId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "DeviceId({self:.8})")
    }
}

impl FromStr for DeviceId {
    type Err = ParseError;

    fn from_str(text: &str) -> Result<Self, ParseError> {
        parse_hexadecimal(text)
            .map(Self)
            .ok_or(ParseError::DeviceId)
    }
}

/// Parses exactly `LENGTH` bytes, in either letter case and with surrounding whitespace.
pub(crate) fn parse_hexadecimal<const LENGTH: usize>(text: &str) -> Option<[u8; LENGTH]> {
    let bytes = HEXLOWER_PERMISSIVE.decode(text.trim().as_bytes()).ok()?;
    bytes.try_into().ok()
}

pub(crate) fn derive_relay_tag(relay_identity_key: &VerifyingKey) -> RelayTag {
    derive_bytes("relay tag", &[&relay_identity_key.0])
}

fn compute_checksum(content: &[u8]) -> [u8; LINK_CODE_CHECKSUM_BYTES] {
    derive_bytes("link code", &[content])
}

pub(crate) fn derive_read_key(seed: &Secret, generation: u32) -> ReadKey {
    ReadKey(seed.derive("read key", &generation.to_be_bytes()).0)
}

fn derive_agreement_key(seed: &Secret) -> AgreementKey {
    AgreementKey::new(&seed.derive("agreement key", &[]))
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    pub fn create_identity(seed: u8) -> Identity {
        Identity::new(Secret([seed; 32]), format!("device {seed}"))
    }

    fn create_link_code() -> LinkCode {
        let (public_identity, relay_tag) = (create_identity(1).public_identity, [1, 2, 3, 4]);
        LinkCode {
            public_identity,
            relay_tag,
        }
    }

    #[test]
    fn parses_link_code_pasted_with_line_breaks_in_lower_case() {
        let expected = create_link_code().to_string();
        let text = expected.to_lowercase();
        let pasted = format!("\u{feff} {}\r\n{}\n", &text[..70], &text[70..]);
        assert_eq!(pasted.parse::<LinkCode>().unwrap().to_string(), expected);
    }

    #[test]
    fn only_the_owner_proves_a_mailbox_that_its_public_identity_determines() {
        let [owner, other] = [1, 2].map(create_identity);
        let (blinding, write_secret) = (Secret([3; 32]), WriteSecret([4; 32]));
        let expected =
            write_secret.derive_write_key(&owner.public_identity.derive_reader_key(&blinding));
        let [proof, other_proof] = [&owner, &other].map(|identity| {
            let proof = identity.prove_ownership(&blinding, write_secret.clone());
            sorrel_wire::ReadAuthorization::Proof(proof)
        });
        assert!(proof.is_valid());
        assert_eq!(proof.derive_write_key(), expected);
        assert_ne!(other_proof.derive_write_key(), expected);
    }

    #[test]
    fn rejects_truncated_link_code() {
        let text = create_link_code().to_string();
        for length in 0..text.len() {
            let result = text[..length].parse::<LinkCode>();
            assert_eq!(result.err(), Some(ParseError::LinkCode));
        }
    }
}

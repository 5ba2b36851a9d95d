//! The root keys of a relay, by which a device recognizes the relay's later URLs.
//!
//! A root key signs nothing else, so it can stay offline (`journal/decisions/root-rotation.md`).

use data_encoding::BASE64URL_NOPAD;
use sorrel_wire::codec;
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::signature::{Signature, SigningKey, VerifyingKey};

use crate::RelayUrl;

/// Every root key that a relay has had, oldest first. Each signs the next one, and the last signs the
/// URL's trust anchor and verifying key.
///
/// The first is the relay's first verifying key, which a URL without a chain implies. Only the chains
/// of relays that release 0.4.0 created begin with a separate key.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct RootChain(Vec<(VerifyingKey, Signature)>);

impl RootChain {
    /// Returns `None` for an empty chain.
    pub(crate) fn encode(&self) -> Option<String> {
        (!self.0.is_empty()).then(|| BASE64URL_NOPAD.encode(&codec::encode(&self.0)))
    }

    pub(crate) fn decode(text: &str) -> Option<Self> {
        let bytes = BASE64URL_NOPAD.decode(text.as_bytes()).ok()?;
        codec::decode(&bytes).ok().map(Self)
    }
}

impl RelayUrl {
    /// Returns the first root key, which identifies the relay through all rotations.
    pub fn get_identity_key(&self) -> VerifyingKey {
        (self.root_chain.0.first()).map_or(self.verifying_key, |(key, _)| *key)
    }

    /// Returns the key that must sign the next root key.
    pub fn get_root_key(&self) -> VerifyingKey {
        (self.root_chain.0.last()).map_or(self.verifying_key, |(key, _)| *key)
    }

    /// Makes `root_key` the root, and signs the trust anchor and the verifying key with it.
    /// `previous_root_key` is the root so far, or `None` to replace that in the chain.
    pub fn sign_keys(&mut self, previous_root_key: Option<&SigningKey>, root_key: &SigningKey) {
        let (key, signature) = (
            root_key.get_verifying_key(),
            root_key.sign(&self.compute_keys_digest()),
        );
        let links = &mut self.root_chain.0;
        links.pop();
        links.extend(previous_root_key.map(|previous_key| {
            let signature = previous_key.sign(&compute_successor_digest(&key));
            (previous_key.get_verifying_key(), signature)
        }));
        links.push((key, signature));
    }

    /// Returns the URL that a device with this one stores when it is given `url`, or `None` if `url`
    /// belongs to another relay or has earlier keys.
    pub fn accept_replacement(&self, url: &Self) -> Option<Self> {
        if self.is_root_of(url) {
            return Some(url.clone());
        }
        // Nothing that the device trusts has signed the chain of `url`.
        (url.verifying_key == self.verifying_key).then(|| Self {
            root_chain: self.root_chain.clone(),
            ..url.clone()
        })
    }

    /// Returns whether signatures lead from this URL's root key to the keys of `url`.
    fn is_root_of(&self, url: &Self) -> bool {
        let (links, root_key) = (&url.root_chain.0, self.get_root_key());
        let Some(index) = links.iter().position(|(key, _)| *key == root_key) else {
            return false;
        };
        let links = &links[index..];
        let digests = (links[1..].iter()).map(|(key, _)| compute_successor_digest(key));
        let is_signed = (links.iter().zip(digests.chain([url.compute_keys_digest()])))
            .all(|((key, signature), digest)| key.verify(&digest, signature));
        is_signed && url.get_identity_key() == self.get_identity_key()
    }

    fn compute_keys_digest(&self) -> [u8; 32] {
        let keys: [&[u8]; 2] = [&self.trust_anchor.0, &self.verifying_key.0];
        derive_bytes("relay working keys", &keys)
    }
}

fn compute_successor_digest(root_key: &VerifyingKey) -> [u8; 32] {
    derive_bytes("relay root key", &[&root_key.0])
}

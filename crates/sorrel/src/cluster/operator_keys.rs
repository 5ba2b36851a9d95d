//! The private keys that no server process has.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use sorrel_net::CertificateAuthority;
use sorrel_net::config::{load_toml, save_toml, write_file_atomically};
use sorrel_net::secrets::Secret;
use sorrel_wire::relay_key::RelaySigner;
use sorrel_wire::signature::SigningKey;

use super::layout::Layout;

const AUTHORITY_FILE_NAME: &str = "ca.pem";
const SIGNING_KEY_FILE_NAME: &str = "signing-key.toml";
const ROOT_KEY_FILE_NAME: &str = "root-key.toml";

/// `signing-key.toml`, which signs the relay key and the notifier's, or `root-key.toml`.
#[derive(Serialize, Deserialize)]
pub(super) struct KeyFile {
    pub seed: Secret,
    /// The key that `rotate-root` is replacing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub previous_seed: Option<Secret>,
    /// The root keys before that one, oldest first. Some URL may still have one of them as its root.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    earlier_seeds: Vec<Secret>,
}

impl KeyFile {
    pub fn generate(previous_seed: Option<Secret>) -> Self {
        Self {
            seed: Secret::generate(),
            previous_seed,
            earlier_seeds: Vec::new(),
        }
    }

    /// Generates a key, and keeps all earlier ones.
    pub fn append_key(&mut self) {
        let seed = std::mem::replace(&mut self.seed, Secret::generate());
        self.earlier_seeds.extend(self.previous_seed.replace(seed));
    }

    /// Returns all keys, oldest first.
    pub fn list_keys(&self) -> Vec<SigningKey> {
        let seeds = (self.earlier_seeds.iter().chain(&self.previous_seed)).chain([&self.seed]);
        seeds.map(|seed| SigningKey::from_seed(&seed.0)).collect()
    }

    pub fn derive_key(&self) -> SigningKey {
        SigningKey::from_seed(&self.seed.0)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        save_toml(path, self).with_context(|| format!("cannot write {path:?}"))
    }
}

impl Layout {
    pub fn get_root_key_file(&self) -> PathBuf {
        self.get_operator_directory().join(ROOT_KEY_FILE_NAME)
    }

    pub fn get_signing_key_file(&self) -> PathBuf {
        self.get_operator_directory().join(SIGNING_KEY_FILE_NAME)
    }

    pub fn load_signer(&self) -> Result<RelaySigner> {
        let file: KeyFile = load_toml(&self.get_signing_key_file())?;
        Ok(RelaySigner {
            key: file.derive_key(),
            previous_key: (file.previous_seed).map(|seed| SigningKey::from_seed(&seed.0)),
        })
    }

    pub fn load_authority(&self) -> Result<CertificateAuthority> {
        let path = self.get_operator_directory().join(AUTHORITY_FILE_NAME);
        let load = || -> Result<_> {
            let text = std::fs::read_to_string(&path)?;
            Ok(CertificateAuthority::from_pem(&text)?)
        };
        load().with_context(|| format!("cannot load {path:?}"))
    }

    pub fn save_authority(&self, authority: &CertificateAuthority) -> Result<()> {
        let path = self.get_operator_directory().join(AUTHORITY_FILE_NAME);
        Ok(write_file_atomically(&path, authority.to_pem())?)
    }
}

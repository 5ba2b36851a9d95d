//! The decisions of an operator's directory that no process's configuration shows.
//!
//! Each node keeps a copy outside its data directory. It refuses the revoked certificates, and exposes a
//! backup of the directory that lacks a decision. Copies only grow, so they merge in any order.

use std::collections::BTreeSet;
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use sorrel_net::config::{ConfigError, load_toml, save_toml};
use tokio::sync::watch;

use super::{Refusal, Tuning};

const FILE_NAME: &str = "directory-record.toml";

/// What the nodes keep of an operator's directory.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectoryRecord {
    /// No node accepts a link with one of these certificates.
    pub revoked_certificate_digests: BTreeSet<String>,
    /// The addresses of the last `set-public-address`.
    pub public_address: AddressSetting,
    /// The notifier's address, or none after its removal.
    pub notifier_address: AddressSetting,
    /// The rates and the maintenance pause.
    #[serde(default)]
    pub tuning: Tuning,
    /// No gateway accepts one of these access tokens, even if its file has it.
    #[serde(default)]
    pub revoked_token_digests: BTreeSet<String>,
    /// The certificates of removed gateways, which the next `rotate-token verify` revokes.
    #[serde(default)]
    pub removed_certificate_digests: BTreeSet<String>,
}

/// Addresses that an operator has set. The greater of two values is the later one.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AddressSetting {
    /// Increases with each change. It is 0 before the first.
    pub revision: u64,
    /// Each is `HOST:PORT`.
    pub addresses: Vec<String>,
}

/// A node's copy.
pub struct StoredRecord {
    directory: PathBuf,
    record: watch::Sender<DirectoryRecord>,
    write_lock: tokio::sync::Mutex<()>,
}

impl DirectoryRecord {
    /// Adds the decisions of `other`.
    pub fn merge(&mut self, other: Self) {
        (self.revoked_certificate_digests).extend(other.revoked_certificate_digests);
        (self.revoked_token_digests).extend(other.revoked_token_digests);
        (self.removed_certificate_digests).extend(other.removed_certificate_digests);
        self.public_address = other.public_address.max(self.public_address.clone());
        self.notifier_address = other.notifier_address.max(self.notifier_address.clone());
        self.tuning = other.tuning.max(self.tuning);
    }

    /// Merges the record into the file in a node's credentials `directory`. Returns the result.
    pub fn merge_into_file(self, directory: &Path) -> io::Result<Self> {
        let stored_record = Self::load(directory).map_err(io::Error::other)?;
        let mut record = stored_record.clone();
        record.merge(self);
        if record != stored_record {
            save_toml(&directory.join(FILE_NAME), &record)?;
        }
        Ok(record)
    }

    fn load(directory: &Path) -> Result<Self, ConfigError> {
        match load_toml(&directory.join(FILE_NAME)) {
            Err(ConfigError::Read { cause, .. }) if cause.kind() == io::ErrorKind::NotFound => {
                Ok(Self::default())
            }
            result => result,
        }
    }
}

impl StoredRecord {
    /// Merges the operator's file with the node's own, which is the only one that it writes.
    pub fn load(credentials_directory: &Path, state_directory: &Path) -> Result<Self, ConfigError> {
        let mut record = DirectoryRecord::load(credentials_directory)?;
        record.merge(DirectoryRecord::load(state_directory)?);
        Ok(Self {
            directory: state_directory.to_owned(),
            record: watch::Sender::new(record),
            write_lock: Default::default(),
        })
    }

    pub fn subscribe(&self) -> watch::Receiver<DirectoryRecord> {
        self.record.subscribe()
    }

    pub fn is_revoked(&self, certificate_digest: &str) -> bool {
        (self.record.borrow().revoked_certificate_digests).contains(certificate_digest)
    }

    pub fn list_revoked_token_digests(&self) -> BTreeSet<String> {
        self.record.borrow().revoked_token_digests.clone()
    }

    /// Also completes when `self` is dropped.
    pub fn wait_for_revocation(&self, digest: String) -> impl Future<Output = ()> + use<> {
        let mut receiver = self.record.subscribe();
        async move {
            let result =
                receiver.wait_for(|record| record.revoked_certificate_digests.contains(&digest));
            drop(result.await);
        }
    }

    /// Applies `other` at once, and returns the merged record once it is durable.
    pub async fn merge_record(&self, other: DirectoryRecord) -> Result<DirectoryRecord, Refusal> {
        let (record, directory) = (self.merge_in_memory(other), self.directory.clone());
        let _guard = self.write_lock.lock().await;
        let write = tokio::task::spawn_blocking(move || record.merge_into_file(&directory));
        match write.await.map_err(|_| Refusal::Unavailable)? {
            Ok(record) => Ok(self.merge_in_memory(record)),
            Err(error) => {
                tracing::warn!(%error, "cannot update {FILE_NAME}; if the credentials are read-only, set state_directory");
                Err(Refusal::Unavailable)
            }
        }
    }

    fn merge_in_memory(&self, other: DirectoryRecord) -> DirectoryRecord {
        self.record.send_modify(|record| record.merge(other));
        self.record.borrow().clone()
    }
}

#[cfg(test)]
mod tests {
    use sorrel_fixtures::{Fixtures, assert_refusal};

    use super::*;

    #[test]
    fn keeps_version_1_file_in_a_merge_and_refuses_unknown_version() {
        let build_setting = |revision, address: &str| AddressSetting {
            revision,
            addresses: vec![address.to_owned()],
        };
        let record = DirectoryRecord {
            revoked_certificate_digests: ["ab".repeat(32)].into(),
            public_address: build_setting(7, "current.example:443"),
            notifier_address: build_setting(5, "notifier.example:7600"),
            ..DirectoryRecord::default()
        };
        let directory =
            Fixtures::new("directory-record", 1).copy_directory("credentials", |path| {
                record.clone().merge_into_file(path).unwrap();
            });
        let directory = directory.path();
        let outdated_record = DirectoryRecord {
            public_address: build_setting(6, "retired.example:443"),
            ..DirectoryRecord::default()
        };

        assert_eq!(outdated_record.merge_into_file(directory).unwrap(), record);
        assert!(
            StoredRecord::load(directory, &directory.join("state"))
                .unwrap()
                .is_revoked(&"ab".repeat(32))
        );
        std::fs::write(directory.join(FILE_NAME), "format_version = 99").unwrap();
        assert_refusal(directory, "format_version", || {
            record.clone().merge_into_file(directory)
        });
    }
}

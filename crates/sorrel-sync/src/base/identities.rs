//! The identities that one storage has had. A copy of a device continues under a new one.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::base::database::{Database, Key, Table};
use crate::base::identity::{DeviceId, Identity, Secret};
use crate::base::storage::StorageResult;

/// The stored seeds and configuration.
#[derive(Serialize, Deserialize)]
pub(crate) struct Profile {
    /// Oldest first, and never empty.
    pub seeds: Vec<Secret>,
    pub name: String,
    pub release_after: Duration,
}

/// Oldest first. Earlier ones still open their mailboxes and release the cells that they uploaded.
#[derive(Default)]
pub(crate) struct Identities(Vec<Identity>);

impl Profile {
    pub fn load(database: &mut Database) -> StorageResult<Self> {
        database.get_required(Key::new(Table::Identities))
    }

    pub fn save(&self, database: &mut Database) -> StorageResult {
        database.put(Key::new(Table::Identities), self)
    }
}

impl Identities {
    fn new(profile: Profile) -> Self {
        let seeds = profile.seeds.into_iter();
        Self(Vec::from_iter(
            seeds.map(|seed| Identity::new(seed, profile.name.clone())),
        ))
    }

    /// Adopts the identity that another process has added, or drops one that was rolled back.
    pub fn reload(&mut self, database: &mut Database) -> StorageResult {
        let profile = Profile::load(database)?;
        let seeds = self.0.iter().map(Identity::get_seed);
        if !seeds.eq(&profile.seeds) {
            *self = Self::new(profile);
        }
        Ok(())
    }

    pub fn push_seed(&mut self, seed: Secret, database: &mut Database) -> StorageResult {
        let mut profile = Profile::load(database)?;
        profile.seeds.push(seed);
        profile.save(database)?;
        *self = Self::new(profile);
        Ok(())
    }

    pub fn get_current(&self) -> &Identity {
        self.0.last().expect("a profile has a seed")
    }

    /// Returns the identity that a member adds. A copy adds itself after it has that one's welcome.
    pub fn get_first(&self) -> &Identity {
        &self.0[0]
    }

    pub fn contains_id(&self, device_id: DeviceId) -> bool {
        self.find_newest(|own_id| own_id == device_id).is_some()
    }

    pub fn get_current_id(&self) -> DeviceId {
        self.get_current().device_id
    }

    pub fn get_all(&self) -> &[Identity] {
        &self.0
    }

    /// Returns the newest identity whose ID satisfies `predicate`.
    pub fn find_newest(&self, predicate: impl Fn(DeviceId) -> bool) -> Option<&Identity> {
        self.0
            .iter()
            .rfind(|identity| predicate(identity.device_id))
    }
}

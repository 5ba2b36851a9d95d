//! The stored state that a device keeps in memory: everything except records, fragments and the
//! inbox. Its size depends on the group, not on the number of blobs.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sorrel_wire::relay_key::SignedRelayKey;

use crate::database::{Cached, Database, Key, Table};
use crate::identity::{Card, DeviceId, Secret};
use crate::inbox::InboxBounds;
use crate::message::{RecordRange, Report, Status};
use crate::peer::Peer;
use crate::roster::{Entry, Roster};
use crate::storage::{Storage, StorageError};
use crate::stream::{Branch, BranchId, Stream};
use crate::time::{Clock, Instant};

/// Written once, when the device is created.
#[derive(Serialize, Deserialize)]
pub(crate) struct Profile {
    pub seed: Secret,
    pub name: String,
    pub release_after: Duration,
}

#[derive(Default)]
pub(crate) struct State {
    pub core: Cached<Core>,
    pub roster: Roster,
    stored_roster_length: usize,
    pub deferred: Cached<Deferred>,
    pub peers: BTreeMap<DeviceId, Cached<Peer>>,
    pub streams: BTreeMap<DeviceId, Cached<Stream>>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Core {
    /// As of the last commit that wrote.
    pub clock: Clock,
    /// The newest relay key that a gateway has sent.
    pub relay_key: Option<SignedRelayKey>,
    /// The own blobs through here are `sent` and `delivered`. Neither decreases.
    pub sent_seq: u64,
    pub delivered_seq: u64,
    pub inbox: InboxBounds,
    pub mailboxes: Mailboxes,
    pub fragments: FragmentCounters,
    pub spool: SpoolCounters,
    pub undecryptable: UndecryptableCounters,
    pub restore: RestoreState,
    pub progress: JoinProgress,
    /// Missing records that some holder has pruned, and that no other could supply.
    pub pruned_ranges: VecDeque<RecordRange>,
    /// Once no record is missing, every member must hear so: their copies were released, and the
    /// authors, who get the usual acknowledgments, may be gone.
    pub owes_announcement: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Mailboxes {
    /// The generation that peers should write to.
    pub generation: u32,
    /// The earlier generations that are still read, and whether a peer may still write to each. One
    /// that none writes to is dropped after the next drain.
    pub previous: BTreeMap<u32, bool>,
    /// Incremented to require a `caught_up` from subscriptions that open afterwards.
    pub drain_epoch: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FragmentCounters {
    /// Messages of which some fragments are stored.
    pub partial_count: u64,
    /// Counts changes to them, and so orders them by age without a clock.
    pub change_count: u64,
    /// Fragments of statuses and introductions that were stored since the last sweep.
    pub unswept_control_count: u64,
}

/// What was appended to both tables of the spool since it was last empty.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct SpoolCounters {
    pub entry_count: u64,
    pub size_bytes: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct UndecryptableCounters {
    pub stored_count: u64,
    pub next_index: u64,
    /// The cells below this index have led to a restore check already.
    pub checked_index: u64,
    pub check_due: Option<Instant>,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct RestoreState {
    /// Restores that were detected.
    pub count: u64,
    pub check_due: Option<Instant>,
    /// When the rate limit of restore checks has its full burst again.
    pub budget_full_at: Instant,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum JoinProgress {
    /// No member has said yet which records exist.
    #[default]
    AwaitingHeads,
    FetchingHistory,
    Joined,
}

/// Control messages that wait until the mailbox is drained, so that all roster entries in it apply
/// before anything that depends on the roster.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Deferred {
    /// Entries that arrived under the introduction key.
    pub introduced_entries: Vec<Entry>,
    pub statuses: Vec<(DeviceId, Status)>,
    /// When the first of `statuses` arrived. A backup may have them, and apply them years later.
    pub received_at: Instant,
    /// The furthest report from each peer's data cells.
    pub reports: BTreeMap<DeviceId, Report>,
}

impl State {
    pub fn load<S: Storage>(database: &mut Database<S>) -> Result<Self, StorageError> {
        let entries: Vec<Entry> = database.get(Key::new(Table::Roster))?.unwrap_or_default();
        Ok(Self {
            core: load_single(database, Table::Core)?,
            stored_roster_length: entries.len(),
            roster: Roster::from_stored(entries),
            deferred: load_single(database, Table::Deferred)?,
            peers: load_by_device(database, Table::Peer)?,
            streams: load_by_device(database, Table::Stream)?,
        })
    }

    /// Writes what has changed. An idle commit stays free of writes, so `clock` is stored only with
    /// other changes; those are the only ones that can hold a time from it.
    pub fn save<S: Storage>(
        &mut self,
        database: &mut Database<S>,
        clock: Clock,
    ) -> Result<(), StorageError> {
        let entries = self.roster.get_entries();
        if entries.len() != self.stored_roster_length {
            database.put(Key::new(Table::Roster), &entries)?;
            self.stored_roster_length = entries.len();
        }
        self.deferred.save(database, Key::new(Table::Deferred))?;
        for (&peer_id, peer) in &mut self.peers {
            peer.save(database, Key::new(Table::Peer).with_device(peer_id))?;
        }
        for (&author, stream) in &mut self.streams {
            stream.save(database, Key::new(Table::Stream).with_device(author))?;
        }
        if !database.has_writes {
            self.core.save(database, Key::new(Table::Core))?;
        }
        if database.has_writes {
            self.core.clock = clock;
            self.core.save(database, Key::new(Table::Core))?;
        }
        Ok(())
    }

    /// Returns a peer that is known to exist. Peers are never deleted.
    pub fn get_peer_mut(&mut self, peer_id: DeviceId) -> &mut Peer {
        self.peers.get_mut(&peer_id).expect("the peer exists")
    }

    pub fn get_peer_card(&self, peer_id: DeviceId) -> &Card {
        self.roster
            .get_card(peer_id)
            .expect("the roster lists every peer")
    }

    /// Returns the stream of `author`, which is created if need be.
    pub fn get_stream_mut(&mut self, author: DeviceId) -> &mut Stream {
        let create = || Cached::new(Stream::new(author, self.roster.is_member(author)));
        self.streams.entry(author).or_insert_with(create)
    }

    pub fn get_branch(&self, id: BranchId) -> &Branch {
        &self.streams[&id.author].branches[id.index]
    }

    pub fn get_branch_mut(&mut self, id: BranchId) -> &mut Branch {
        &mut self.get_stream_mut(id.author).branches[id.index]
    }

    /// Iterates over every branch that has a record.
    pub fn iterate_branches(&self) -> impl Iterator<Item = (BranchId, &Branch)> {
        self.streams
            .values()
            .flat_map(|stream| stream.iterate_branches())
    }

    pub fn list_branch_ids(&self) -> Vec<BranchId> {
        self.iterate_branches().map(|(id, _)| id).collect()
    }

    /// Iterates over the peers that this device sends to.
    pub fn iterate_recipients(&self) -> impl Iterator<Item = (DeviceId, &Peer)> {
        let peers = self.peers.iter().map(|(&peer_id, peer)| (peer_id, &**peer));
        peers.filter(|(_, peer)| peer.is_recipient())
    }

    pub fn list_recipient_ids(&self) -> Vec<DeviceId> {
        self.iterate_recipients()
            .map(|(peer_id, _)| peer_id)
            .collect()
    }

    pub fn get_roster_length(&self) -> usize {
        self.roster.get_entries().len()
    }
}

fn load_single<T: Default + Serialize + DeserializeOwned, S: Storage>(
    database: &mut Database<S>,
    table: Table,
) -> Result<Cached<T>, StorageError> {
    let value = database.get(Key::new(table))?;
    Ok(Cached::from_stored(value.unwrap_or_default()))
}

fn load_by_device<T: Serialize + DeserializeOwned, S: Storage>(
    database: &mut Database<S>,
    table: Table,
) -> Result<BTreeMap<DeviceId, Cached<T>>, StorageError> {
    let entries = database.scan_prefix(Key::new(table), u32::MAX as usize)?;
    let parse_entry = |(key, value): (Key, T)| match key[1..].try_into() {
        Ok(device_id) => Ok((DeviceId(device_id), Cached::from_stored(value))),
        Err(_) => Err(StorageError::Corrupt(format!(
            "invalid key in table={}",
            key[0]
        ))),
    };
    entries.into_iter().map(parse_entry).collect()
}

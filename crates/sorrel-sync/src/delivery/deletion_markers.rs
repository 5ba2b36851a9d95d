//! Evidence that a device has signed a deletion before its removal returned.
//!
//! A node that is cut off stores a removed device's deletion, and repair then makes it look like a `sent` one. So an
//! author first leaves a *deletion marker* in a mailbox of its own, which has no cells and outlasts the epochs. After
//! the seals, its remover copies those markers into a write-once slot of the next epoch: the *marker snapshot*. A
//! device that leaves does so itself, in a slot of its last epoch.
//!
//! **Invariant.** A snapshot names each `sent` deletion of an unmodified author or a later one of its stream, and
//! none that was signed after the removal returned.
//!
//! The reservation of a link code is evidence too, because it has the adder's digests and precedes the addition.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::mailbox::{MAX_READER_TOKENS, TokenUpdate, WriteOperation, WriteResponse};
use sorrel_wire::{ReadKey, ReaderToken};

use crate::base::database::Database;
use crate::base::identity::{DeviceId, PublicIdentity};
use crate::base::record::RecordId;
use crate::base::storage::StorageResult;
use crate::message::{DeletionDigest, ReservationNote};
use crate::roster::membership::get_slot_value;
use crate::roster::{Change, ChangeId, Epoch, Roster, Slot, open_reservation_note};
use crate::transport::context::Context;
use crate::transport::request::Requests;
use crate::transport::session::Address;

/// Most markers of one write. Until it replaces them, the set also has those of the previous one.
pub(super) const MAX_MARKER_COUNT: usize = MAX_READER_TOKENS / 2;

pub(crate) type DeletionMarkers = BTreeSet<ReaderToken>;

/// The content of a snapshot's slot.
#[derive(Default, Serialize, Deserialize)]
struct MarkerSnapshot {
    markers: Vec<ReaderToken>,
    /// No deletion with a higher number precedes the removal. `None` unless the claimant knows that.
    last_seq: Option<u64>,
    /// Its claimant has made the roster entry, and that call has not returned. So it does not replace a lost snapshot.
    is_original: bool,
}

/// What the claimant of a snapshot has of the former member.
pub(crate) struct KnownRecords {
    /// The stored deletions of its directory, in the order of their signatures.
    pub deletion_ids: Vec<RecordId>,
    /// Its highest known number, if no other member can have a later record from before the removal.
    pub last_seq: Option<u64>,
    /// It is the claimant, so the snapshot also gets the last of `deletion_ids` that fit.
    pub is_own: bool,
    /// See [`MarkerSnapshot::is_original`].
    pub is_original: bool,
}

/// Makes the own set have the markers of some deletions, and no others.
#[derive(Default)]
pub(crate) enum MarkerWrite {
    #[default]
    Unstarted,
    Reading(Address, Requests),
    Writing(Vec<RecordId>, Requests),
    Confirmed,
}

/// Claims the snapshot of a removed device.
#[derive(Default)]
pub(crate) enum SnapshotWrite {
    #[default]
    Unstarted,
    Reading(Slot, Requests),
    Claiming(Option<u64>, Requests),
}

/// Reads what a former member has left on the relay before its removal.
#[derive(Default)]
pub(crate) struct EvidenceRead {
    snapshot: Option<(Slot, Requests)>,
    /// If it has added this device: the change, and the read of the reservation.
    reservation: Option<(ChangeId, Requests)>,
    /// `None` if no removal has returned, or only that of release 0.4.0, or if the snapshot may be incomplete.
    pub markers: Option<DeletionMarkers>,
    /// The number after which its snapshot voids each deletion, whoever forwards it.
    pub last_seq: Option<u64>,
    /// Its snapshot precedes the return of its removal, also if the relay has lost data.
    pub is_original: bool,
    /// Its deletions before it has added this device, if its reservation names them.
    pub digests: Option<Vec<DeletionDigest>>,
    /// It has ended its membership itself, so no member owes a snapshot.
    pub has_left: bool,
}

/// Reads the current markers of several devices, once.
#[derive(Default)]
pub(crate) enum MarkerSurvey {
    #[default]
    Unstarted,
    Reading(Vec<DeviceId>, Requests),
    Finished(Vec<(DeviceId, DeletionMarkers)>),
}

/// Returns the marker of the deletion `id` in the mailbox of `owner_id`. It links that to no other mailbox.
pub(crate) fn derive_deletion_marker(owner_id: DeviceId, id: RecordId) -> ReaderToken {
    ReaderToken(derive_bytes(
        "deletion marker",
        &[&owner_id.0, &id.position.hash.0],
    ))
}

impl MarkerWrite {
    /// `ids` are distinct deletions of the member `own_id`, the newest last. Returns the marked ones
    /// once, when they are confirmed. The previous write has marked `confirmed_ids`.
    pub fn drive_requests(
        &mut self,
        (own_id, ids): (DeviceId, &[RecordId]),
        confirmed_ids: &[RecordId],
        roster: &Roster,
        context: &mut Context,
    ) -> Option<Vec<RecordId>> {
        if let (Self::Unstarted, Some(address)) = (&self, derive_address(own_id, roster)) {
            let requests = start_read(&address);
            *self = Self::Reading(address, requests);
        }
        if let Self::Reading(address, requests) = self
            && let Some(responses) = requests.poll(context)
        {
            // Of a long series, the last one proves the others once it has arrived.
            let ids = ids.iter().take(MAX_MARKER_COUNT - 1).chain(ids.last());
            let ids = Vec::from_iter(BTreeSet::from_iter(ids.copied()));
            let markers = DeletionMarkers::from_iter(
                ids.iter().map(|&id| derive_deletion_marker(own_id, id)),
            );
            let stored_markers = get_markers(responses);
            let mut stale_markers = &stored_markers - &markers;
            let mut requests = Requests::default();
            for &id in &ids {
                let token = derive_deletion_marker(own_id, id);
                // An unconfirmed marker that the read has shown may be on a minority.
                if confirmed_ids.contains(&id)
                    && stored_markers.contains(&token)
                    && stale_markers.is_empty()
                {
                    continue;
                }
                let replaced = std::iter::from_fn(|| stale_markers.pop_first());
                let replaced = replaced.take(MAX_READER_TOKENS).collect();
                let (append, marker) = (Vec::new(), TokenUpdate { token, replaced });
                requests.push(address, WriteOperation::MarkedAppend { append, marker });
            }
            *self = Self::Writing(ids, requests);
        }
        let Self::Writing(ids, requests) = self else {
            return None;
        };
        let ids = requests.poll(context).map(|_| std::mem::take(ids))?;
        *self = Self::Confirmed;
        Some(ids)
    }
}

impl SnapshotWrite {
    /// Returns whether the former member `device_id` has a snapshot, or this device cannot claim one. The mailboxes
    /// that it knows are sealed.
    pub fn poll_claim(
        &mut self,
        (device_id, known): (DeviceId, &KnownRecords),
        roster: &Roster,
        context: &mut Context,
    ) -> StorageResult<bool> {
        if let Self::Unstarted = self {
            let slot = load_snapshot_slot(device_id, roster, &mut context.database)?;
            let Some(((slot, _), address)) = slot.zip(derive_address(device_id, roster)) else {
                return Ok(true);
            };
            *self = Self::Reading(slot, start_read(&address));
        }
        if let Self::Reading(slot, requests) = self
            && let Some(responses) = requests.poll(context)
        {
            let mut markers = get_markers(responses);
            let mut unknown_markers = markers.clone();
            for &id in known.deletion_ids.iter().rev() {
                let marker = derive_deletion_marker(device_id, id);
                unknown_markers.remove(&marker);
                if known.is_own && markers.len() + 1 < MAX_MARKER_COUNT {
                    markers.insert(marker);
                }
            }
            let snapshot = MarkerSnapshot {
                markers: Vec::from_iter(markers),
                last_seq: known.last_seq.filter(|_| unknown_markers.is_empty()),
                is_original: known.is_original,
            };
            let claim = WriteOperation::ClaimSlot(slot.seal(&snapshot));
            *self = Self::Claiming(snapshot.last_seq, Requests::new(&slot.get_address(), claim));
        }
        Ok(match self {
            Self::Claiming(_, requests) => requests.poll(context).is_some(),
            _ => false,
        })
    }

    /// Returns the last number that its claim has named.
    pub fn get_last_seq(&self) -> Option<u64> {
        match self {
            Self::Claiming(last_seq, _) => *last_seq,
            _ => None,
        }
    }
}

impl MarkerSurvey {
    /// Only the `owner_ids` of the first call count.
    pub fn drive_requests(
        &mut self,
        owner_ids: &BTreeSet<DeviceId>,
        roster: &Roster,
        context: &mut Context,
    ) {
        if let Self::Unstarted = self {
            let (mut ids, mut requests) = (Vec::new(), Requests::default());
            for &id in owner_ids {
                if let Some(address) = derive_address(id, roster) {
                    requests.push(&address, WriteOperation::ReadMarkers { should_seal: false });
                    ids.push(id);
                }
            }
            *self = Self::Reading(ids, requests);
        }
        if let Self::Reading(ids, requests) = self
            && let Some(responses) = requests.poll(context)
        {
            let markers = (responses.into_iter()).map(|response| get_markers(vec![response]));
            *self = Self::Finished(ids.iter().copied().zip(markers).collect());
        }
    }

    /// Returns the markers by owner, once all are read.
    pub fn get_markers(&self) -> Option<&[(DeviceId, DeletionMarkers)]> {
        match self {
            Self::Finished(markers) => Some(markers),
            _ => None,
        }
    }
}

impl EvidenceRead {
    /// `first_identity` is the one with which this directory was added.
    pub fn start_read(
        device_id: DeviceId,
        (first_identity, roster): (&PublicIdentity, &Roster),
        database: &mut Database,
    ) -> StorageResult<Self> {
        let read_slot = |slot: &Slot| Requests::new(&slot.get_address(), WriteOperation::ReadSlot);
        let addition = roster.load_transition(roster.get_first_epoch(), database)?;
        let addition = addition.filter(|addition| addition.get_author() == device_id);
        let slot = load_snapshot_slot(device_id, roster, database)?;
        let has_left = matches!(slot, Some((_, true)));
        Ok(Self {
            has_left,
            snapshot: slot.map(|(slot, _)| {
                let requests = read_slot(&slot);
                (slot, requests)
            }),
            reservation: addition.map(|addition| {
                let requests = read_slot(&Slot::for_reservation(first_identity));
                (addition.get_change_id(), requests)
            }),
            ..Self::default()
        })
    }

    /// Returns whether all is read.
    pub fn poll_requests(
        &mut self,
        first_identity: &PublicIdentity,
        context: &mut Context,
    ) -> bool {
        let mut poll_slot =
            |requests: &mut Requests| Some(requests.poll(context)?.pop().and_then(get_slot_value));
        if let Some((slot, requests)) = &mut self.snapshot
            && let Some(value) = poll_slot(requests)
        {
            let snapshot: Option<MarkerSnapshot> =
                value.map(|value| slot.open(&value).unwrap_or_default());
            self.is_original = snapshot
                .as_ref()
                .is_some_and(|snapshot| snapshot.is_original);
            self.last_seq = snapshot.as_ref().and_then(|snapshot| snapshot.last_seq);
            // Its author may have omitted some. A device that can write so many before its removal can also delete.
            let is_complete = |markers: &Vec<_>| markers.len() < MAX_MARKER_COUNT;
            let markers = snapshot
                .map(|snapshot| snapshot.markers)
                .filter(is_complete);
            self.markers = markers.map(DeletionMarkers::from_iter);
            self.snapshot = None;
        }
        if let Some((change_id, requests)) = &mut self.reservation
            && let Some(value) = poll_slot(requests)
        {
            let note =
                value.and_then(|value| open_reservation_note(&value, first_identity, *change_id));
            self.digests = note.and_then(ReservationNote::into_digests);
            self.reservation = None;
        }
        self.snapshot.is_none() && self.reservation.is_none()
    }
}

/// Returns the mailbox for the markers of `device_id`, which its link code alone does not reveal.
fn derive_address(device_id: DeviceId, roster: &Roster) -> Option<Address> {
    let secret = &roster.get_public_identity(device_id)?.bootstrap_secret;
    let read_key = ReadKey(
        secret
            .derive("deletion markers", &roster.get_group_id().0)
            .0,
    );
    Some(Address::new(read_key.derive_write_key(), None))
}

/// Returns the slot for the snapshot of `device_id` and whether that has left, if this device knows the entry that
/// has ended its membership. A device that leaves does not store the secret of the next epoch.
fn load_snapshot_slot(
    device_id: DeviceId,
    roster: &Roster,
    database: &mut Database,
) -> StorageResult<Option<(Slot, bool)>> {
    let end_epoch = (roster.get_listing(device_id)).and_then(|listing| listing.end_epoch);
    let Some(number) = end_epoch.filter(|&number| number >= roster.get_first_epoch()) else {
        return Ok(None);
    };
    let mut epoch = Epoch::load(number, database)?;
    let has_left = number > roster.get_first_epoch()
        && (epoch.entry.as_ref())
            .is_some_and(|(_, entry)| matches!(entry.body.change, Change::Leave));
    if has_left {
        epoch = Epoch::load(number - 1, database)?;
    }
    Ok(Some((epoch.get_snapshot_slot(device_id), has_left)))
}

fn start_read(address: &Address) -> Requests {
    Requests::new(address, WriteOperation::ReadMarkers { should_seal: false })
}

/// Only a modified program seals the mailbox, which then proves nothing.
fn get_markers(mut responses: Vec<WriteResponse>) -> DeletionMarkers {
    match responses.pop() {
        Some(WriteResponse::Markers(markers)) => markers.into_iter().collect(),
        _ => DeletionMarkers::new(),
    }
}

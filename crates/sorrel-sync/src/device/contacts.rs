//! The contact list, through which a backup finds members that were added after it was taken.
//!
//! It is one cell in the *recovery mailbox*, whose keys follow from the device's seed. A device that
//! may be restored reads it, and sends a roster request to each contact that its roster lacks. The
//! size is fixed because equal cell counts would pair the mailboxes of a group in relay storage.

use std::collections::BTreeMap;

use rand::RngExt;
use serde::{Deserialize, Serialize};
use sorrel_wire::frame::Tag;
use sorrel_wire::mailbox::{SubscribeRequest, WriteOperation, WriteRequest, WriteResponse};
use sorrel_wire::{Cell, ReadKey, WriteKey, codec};

use super::Device;
use crate::envelope::{CellKey, CellSealer, Fragment, MessageKind};
use crate::identity::{DeviceId, Secret};
use crate::parcel::{Parcel, ParcelKeys};
use crate::session::Inbound;
use crate::state::StoredContactList;
use crate::storage::Storage;
use crate::time::Backoff;
use crate::timing::FAILURE_BACKOFF;

/// Most contacts in a list, so that it fits one cell.
const MAX_CONTACTS: usize = 12;

/// Most lists per read. Several exist only after a restore or an interrupted replacement.
const CREDIT_CELLS: u32 = 64;

#[derive(Serialize, Deserialize)]
pub(super) struct ContactList {
    /// Orders the lists of one device.
    roster_length: usize,
    contacts: Vec<Contact>,
}

#[derive(Serialize, Deserialize)]
struct Contact {
    device_id: DeviceId,
    home_write_key: WriteKey,
    identity_secret: Secret,
}

/// The reads and writes in progress. They are not stored, because each start repeats the read.
#[derive(Default)]
pub(super) struct ContactExchange {
    pub is_read_pending: bool,
    subscription: Option<(Tag, Vec<Cell>)>,
    read_backoff: Backoff,
    writes: Vec<PendingWrite>,
    /// The roster length at which a list had only contacts that this device does not send to.
    isolated_roster_length: Option<usize>,
}

struct PendingWrite {
    request: WriteRequest,
    /// The list that `request` appends, if any.
    list: Option<StoredContactList>,
    open_tag: Option<Tag>,
    backoff: Backoff,
    is_refused: bool,
}

impl ContactExchange {
    pub fn forget_connection(&mut self) {
        self.subscription = None;
        for write in &mut self.writes {
            write.open_tag = None;
        }
    }

    /// Returns whether there is work that no refusal holds up.
    pub fn is_busy(&self) -> bool {
        self.is_read_pending || self.writes.iter().any(|write| !write.is_refused)
    }
}

impl<S: Storage> Device<S> {
    /// Removes the responses and pushes of this module from `inbound`, and applies them.
    pub(super) fn apply_contact_inbound(&mut self, inbound: &mut Inbound) {
        let own_id = self.identity.device_id;
        for response in (inbound.responses).extract_if(.., |response| response.peer_id == own_id) {
            let refusal_backoff = self.get_timing().get_refusal_backoff();
            let writes = &mut self.contacts.writes;
            let is_answered = |write: &PendingWrite| write.open_tag == Some(response.tag);
            let Some(index) = writes.iter().position(is_answered) else {
                continue;
            };
            let write = &mut writes[index];
            let limits = match response.result {
                Err(_) => FAILURE_BACKOFF,
                Ok(WriteResponse::Refused(_)) => {
                    write.is_refused = true;
                    refusal_backoff
                }
                Ok(_) => {
                    if let Some(list) = writes.remove(index).list {
                        self.state.core.restore.contact_list = Some(list);
                    }
                    continue;
                }
            };
            write.open_tag = None;
            (write.backoff).record_failure(self.timers.now, limits, &mut self.rng);
        }
        if let Some((tag, cells)) = &mut self.contacts.subscription {
            let pushes = (inbound.pushes).extract_if(.., |(push_tag, _)| push_tag == tag);
            cells.extend(pushes.flat_map(|(_, pushed_cells)| pushed_cells));
            if inbound.failed_subscriptions.contains(tag) {
                self.contacts.subscription = None;
                let backoff = &mut self.contacts.read_backoff;
                backoff.record_failure(self.timers.now, FAILURE_BACKOFF, &mut self.rng);
            }
        }
    }

    /// Sends the reads and writes that are due.
    pub(super) fn drive_contact_exchange(&mut self) {
        self.read_contact_lists();
        self.plan_contact_list();
        for write in &mut self.contacts.writes {
            if write.open_tag.is_none()
                && write.backoff.is_ready(&self.timers)
                && self.session.can_send_control(&self.timers)
            {
                let (own_id, now) = (self.identity.device_id, self.timers.now);
                self.counters.count_write(&write.request.operation, false);
                let tag = (self.session).send_write(own_id, &write.request, now, &mut self.rng);
                write.open_tag = Some(tag);
            }
        }
    }

    /// Returns whether statuses must wait for the list. A new peer stops repeating its introduction
    /// once it has a status, and a backup can then find it only through the list.
    pub(super) fn is_contact_list_uploading(&self) -> bool {
        let stored = self.state.core.restore.contact_list.as_ref();
        let is_unlisted =
            |(peer_id, _)| stored.is_none_or(|list| !list.peer_ids.contains(&peer_id));
        (self.contacts.writes.iter()).any(|write| write.list.is_some() && !write.is_refused)
            && (self.state.iterate_recipients().take(MAX_CONTACTS)).any(is_unlisted)
    }

    /// Returns whether the roster may lack every remaining member, so that `Synced` must wait.
    pub(super) fn may_be_isolated(&self) -> bool {
        self.contacts.is_read_pending
            || self.contacts.isolated_roster_length == Some(self.state.get_roster_length())
    }

    /// Answers a backup of `sender` that does not know this device, and may read only its home mailbox.
    pub(super) fn apply_roster_request(&mut self, sender: DeviceId) {
        if self.state.peers[&sender].is_recipient() {
            let exchange = &mut self.state.get_peer_mut(sender).exchange;
            (exchange.is_introduction_due, exchange.is_home_copy_due) = (true, true);
            self.poll_peer_fully(sender);
        }
    }

    pub(super) fn derive_recovery_key(&self) -> ReadKey {
        ReadKey(self.identity.derive_secret("recovery read key", &[]).0)
    }

    fn read_contact_lists(&mut self) {
        let is_complete = |(tag, _): &mut (Tag, _)| {
            self.session.is_caught_up(*tag) || self.session.is_out_of_credit(*tag)
        };
        if let Some((tag, cells)) = self.contacts.subscription.take_if(is_complete) {
            self.session.unsubscribe(tag, &mut self.rng);
            self.contacts.is_read_pending = false;
            let key = self.derive_list_key();
            let open_list = |cell| codec::decode(&Fragment::parse(key.open(cell)?)?.data).ok();
            self.apply_contact_lists(cells.iter().filter_map(open_list).collect());
        } else if self.contacts.is_read_pending
            && self.contacts.subscription.is_none()
            && self.session.can_subscribe(&self.timers)
            && self.contacts.read_backoff.is_ready(&self.timers)
        {
            let request = SubscribeRequest {
                read_key: self.derive_recovery_key(),
                credit_cells: CREDIT_CELLS,
            };
            let tag = (self.session).subscribe(&request, self.timers.now, &mut self.rng);
            self.contacts.subscription = Some((tag, Vec::new()));
        }
    }

    fn apply_contact_lists(&mut self, lists: Vec<ContactList>) {
        let stored = self.state.core.restore.contact_list.as_ref();
        let is_own = |list: &&ContactList| {
            stored.is_some_and(|stored| stored.secret.0 == self.derive_list_secret(list).0)
        };
        let own_length = lists.iter().find(is_own).map(|list| list.roster_length);
        let recipient_ids = self.state.list_recipient_ids();
        let (mut unknown_contacts, mut superseded_secrets) = (BTreeMap::new(), Vec::new());
        for list in lists {
            let is_unknown = |contact: &Contact| !self.state.peers.contains_key(&contact.device_id);
            let is_recipient = |contact: &Contact| recipient_ids.contains(&contact.device_id);
            if list.contacts.iter().any(is_unknown) {
                if own_length.is_none() && !list.contacts.iter().any(is_recipient) {
                    self.contacts.isolated_roster_length = Some(self.state.get_roster_length());
                }
                let contacts = list.contacts.into_iter().filter(is_unknown);
                unknown_contacts.extend(contacts.map(|contact| (contact.device_id, contact)));
            } else if own_length.is_some_and(|length| list.roster_length < length) {
                superseded_secrets.push(self.derive_list_secret(&list));
            }
        }
        if !unknown_contacts.is_empty() {
            self.request_rosters(unknown_contacts.into_values());
        } else if own_length.is_none() && stored.is_some() {
            // The relay has lost the list, or another copy of this device has replaced it.
            self.state.core.restore.contact_list = None;
        }
        if !superseded_secrets.is_empty() {
            let write_key = self.derive_recovery_key().derive_write_key();
            self.queue_contact_write(write_key, None, superseded_secrets, None);
        }
    }

    /// Each request replaces the previous one, so restarts do not fill a sleeper's mailbox.
    fn request_rosters(&mut self, contacts: impl Iterator<Item = Contact>) {
        let secret = Secret(self.rng.random());
        let previous_secret = (self.state.core.restore.request_secret).replace(secret.clone());
        for contact in contacts {
            // A parcel without content would have no cell.
            let content = vec![vec![0].into()];
            let parcel = Parcel::new(MessageKind::RosterRequest, secret.clone(), content);
            let key = CellKey::new(&contact.identity_secret, contact.device_id);
            let append = Some((parcel, key));
            self.queue_contact_write(
                contact.home_write_key,
                append,
                previous_secret.clone(),
                None,
            );
        }
    }

    /// Replaces the stored list unless it names exactly the first [`MAX_CONTACTS`] recipients.
    fn plan_contact_list(&mut self) {
        let stored = self.state.core.restore.contact_list.as_ref();
        let iterate_peers = || self.state.iterate_recipients().take(MAX_CONTACTS);
        let listed_ids = stored.iter().flat_map(|list| &list.peer_ids).copied();
        if listed_ids.eq(iterate_peers().map(|(peer_id, _)| peer_id))
            || !self.is_member()
            || (self.contacts.writes.iter()).any(|write| write.list.is_some())
        {
            return;
        }
        let contacts = iterate_peers().map(|(device_id, peer)| Contact {
            device_id,
            home_write_key: self.state.get_peer_card(device_id).home_write_key.clone(),
            identity_secret: peer.link.identity_secret.clone(),
        });
        let list = ContactList {
            roster_length: self.state.get_roster_length(),
            contacts: contacts.collect(),
        };
        let secret = self.derive_list_secret(&list);
        let content = vec![codec::encode(&list).into()];
        let parcel = Parcel::new(MessageKind::ContactList, secret.clone(), content);
        let peer_ids = iterate_peers().map(|(peer_id, _)| peer_id).collect();
        let previous_secret = stored.map(|list| list.secret.clone());
        self.queue_contact_write(
            self.derive_recovery_key().derive_write_key(),
            Some((parcel, self.derive_list_key())),
            previous_secret,
            Some(StoredContactList { secret, peer_ids }),
        );
    }

    /// Queues an update that stores `append` and releases the parcels of `released_secrets`. Each
    /// parcel has one cell.
    fn queue_contact_write(
        &mut self,
        write_key: WriteKey,
        append: Option<(Parcel, CellKey)>,
        released_secrets: impl IntoIterator<Item = Secret>,
        list: Option<StoredContactList>,
    ) {
        let mailbox_id = write_key.derive_mailbox_id();
        let cell = append.map(|(parcel, key)| {
            assert_eq!(parcel.keys.cell_count, 1);
            parcel.seal_cell(0, &mailbox_id, &CellSealer::new(key), &mut self.rng)
        });
        let derive_key = |secret| ParcelKeys::new(secret, 1).derive_release_key(0, &mailbox_id);
        let operation = WriteOperation::Update {
            append: cell.into_iter().collect(),
            release: released_secrets.into_iter().map(derive_key).collect(),
        };
        self.contacts.writes.push(PendingWrite {
            request: WriteRequest {
                write_key,
                operation,
            },
            list,
            open_tag: None,
            backoff: Backoff::default(),
            is_refused: false,
        });
    }

    fn derive_list_key(&self) -> CellKey {
        let secret = self.identity.derive_secret("contact list key", &[]);
        CellKey::new(&secret, self.identity.device_id)
    }

    /// Derives the parcel secret from the content, so that any copy of this device can release `list`.
    fn derive_list_secret(&self, list: &ContactList) -> Secret {
        (self.identity).derive_secret("contact list secret", &codec::encode(list))
    }
}

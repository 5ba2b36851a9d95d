//! Stores the records of segments as those of former members.

use std::collections::BTreeSet;

use super::RecoveryKey;
use super::segment::{SegmentContent, SegmentId, format_segment_name};
use crate::base::error::{ArchiveError, DeviceError};
use crate::base::identity::DeviceId;
use crate::base::storage::StorageResult;
use crate::history::{GapOutcome, History, parse_records};
use crate::message::envelope::MessageKind;
use crate::roster::Roster;
use crate::transport::context::Context;

/// Checks the segments of an archive before a restore writes anything.
#[derive(Debug, Default)]
pub struct ArchiveCheck {
    ids: BTreeSet<SegmentId>,
    previous_ids: BTreeSet<SegmentId>,
}

impl ArchiveCheck {
    /// Fails unless `data` is an intact segment for `key`.
    pub fn add_segment(&mut self, key: &RecoveryKey, data: Vec<u8>) -> Result<(), ArchiveError> {
        let content = SegmentContent::open(key, data)?;
        self.ids.insert(content.id);
        self.previous_ids.extend(content.previous_id);
        Ok(())
    }

    /// Fails if there is no segment, or unless `allows_missing`, if one continues a segment that is missing.
    /// Nothing shows that the newest segment is missing.
    pub fn finish(self, allows_missing: bool) -> Result<(), ArchiveError> {
        match self.previous_ids.difference(&self.ids).next() {
            _ if self.ids.is_empty() => Err(ArchiveError::NoSegment),
            Some(&id) if !allows_missing => Err(ArchiveError::MissingSegment {
                name: format_segment_name(id),
            }),
            _ => Ok(()),
        }
    }
}

pub(crate) fn import_segment(
    (key, data): (&RecoveryKey, Vec<u8>),
    own_id: DeviceId,
    (history, roster): (&mut History, &mut Roster),
    context: &mut Context,
) -> Result<(), DeviceError> {
    let content = SegmentContent::open(key, data)?;
    for public_identity in content.public_identities {
        let author = public_identity.derive_device_id();
        if roster.add_former_public_identity(public_identity) {
            history.retry_orphans(author, roster, context)?;
        }
    }
    for author in content.copied_ids {
        history.record_copy(author);
    }
    for (first, predecessor) in content.predecessors {
        history.apply_predecessor(first, predecessor, &mut context.database)?;
    }
    for message in content.messages {
        let records = parse_records(
            Vec::from(message).into(),
            MessageKind::Transfer,
            own_id,
            own_id,
        );
        history.store_records(
            records.ok_or(ArchiveError::UnreadableSegment)?,
            roster,
            context,
        )?;
    }
    for id in content.heads {
        history.record_claim(id, own_id, false, &mut context.database)?;
    }
    Ok(())
}

/// Builds the stubs of deleted blobs, and reports what no segment has had as lost. No member can supply it.
pub(crate) fn report_missing_records(
    own_id: DeviceId,
    history: &mut History,
    roster: &Roster,
    context: &mut Context,
) -> StorageResult {
    history.discard_unverifiable_orphans(own_id, roster, context)?;
    loop {
        history.fill_erased_gaps(roster, context)?;
        let Some(&last) = history
            .list_lowest_gaps(roster, &mut context.database)?
            .first()
        else {
            return Ok(());
        };
        history.skip_gap(last, None, GapOutcome::Lost, roster, context)?;
    }
}

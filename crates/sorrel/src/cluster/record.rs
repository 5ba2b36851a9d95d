//! Exchanges the [`DirectoryRecord`] with the nodes.

use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Result, ensure};
use sorrel_control::{AddressSetting, ClusterStatus, DirectoryRecord};
use sorrel_net::relay_url::HostPort;

use super::layout::Layout;
use crate::output::print_note;

impl Layout {
    /// Gives the record to the nodes that answered for `status`. Returns its union with theirs, and
    /// the nodes that have not stored it and are not declared lost.
    pub async fn exchange_record(
        &self,
        status: &ClusterStatus,
    ) -> Result<(DirectoryRecord, Vec<u32>)> {
        let operator = self.build_operator()?;
        let (record, node_ids) = operator.exchange_record(status, &self.summary.record).await;
        Ok((record, node_ids.iter().map(|node_id| node_id.0).collect()))
    }

    /// Like [`Self::exchange_record`], with every node that answers now.
    pub async fn sync_record(&self) -> Result<(DirectoryRecord, Vec<u32>)> {
        let status = self.build_operator()?.query_status().await;
        self.exchange_record(&status).await
    }

    /// Saves the summary, and gives its record to the nodes. Returns those that have not stored it.
    pub async fn publish_record(&self) -> Result<Vec<u32>> {
        self.save_summary()?;
        self.save_record()?;
        Ok(self.sync_record().await?.1)
    }

    /// Like [`Self::publish_record`], for a change that only a later restore needs.
    pub async fn publish_change(&self) -> Result<()> {
        let node_ids = self.publish_record().await?;
        if !node_ids.is_empty() {
            print_note(format_args!(
                "warning: node_ids={node_ids:?} have not stored this change, so they cannot show \
                 that an earlier backup of the directory is outdated"
            ));
        }
        Ok(())
    }

    /// Writes the record into each `node-N`, for new and replaced machines.
    pub fn save_record(&self) -> Result<()> {
        for id in self.select_stored(self.list_node_ids()) {
            (self.summary.record.clone()).merge_into_file(&self.get_credentials_directory(id))?;
        }
        Ok(())
    }

    /// Succeeds once every node refuses the certificates of the removed gateways, and tells the others which
    /// tokens were replaced.
    pub async fn revoke_credentials(&mut self) -> Result<()> {
        let record = &mut self.summary.record;
        (record.revoked_certificate_digests).append(&mut self.summary.removed_certificate_digests);
        (record.revoked_certificate_digests).extend(record.removed_certificate_digests.clone());
        (record.revoked_token_digests).extend(self.summary.revoked_token_digests.iter().cloned());
        if record.revoked_certificate_digests.is_empty() && record.revoked_token_digests.is_empty()
        {
            return Ok(());
        }
        let node_ids = self.publish_record().await?;
        ensure!(
            node_ids.is_empty(),
            "node_ids={node_ids:?} may still serve a gateway that has an old token; \
             start or remove them, and set state_directory if their credentials are read-only"
        );
        Ok(())
    }

    /// Takes the nodes' later decisions. Call it once the summary has the notifier of the gateways' files.
    pub async fn refresh_record(&mut self) -> Result<()> {
        let (mut record, _) = self.sync_record().await?;
        let summary = &mut self.summary;
        if record.public_address != summary.record.public_address {
            let addresses = record.public_address.addresses.iter();
            summary.url.gateways = addresses
                .map(|text| text.parse())
                .collect::<Result<_, _>>()?;
            summary.has_public_address = true;
        }
        let notifier = build_next_setting(
            &record.notifier_address,
            summary.notifier_address.as_slice(),
        )?;
        if notifier.addresses != record.notifier_address.addresses {
            ensure!(
                record.notifier_address == summary.record.notifier_address,
                "the cluster has notifier_address={:?}, unlike the gateways' files; copy each \
                 gateway-N and the notifier's directory back from their machines",
                record.notifier_address.addresses
            );
            record.notifier_address = notifier;
        }
        summary.record = record;
        Ok(())
    }

    /// Describes a decision in `record` that the directory lacks.
    pub fn find_record_change(&self, record: &DirectoryRecord) -> Option<String> {
        let own_record = &self.summary.record;
        if record.public_address != own_record.public_address {
            Some(format!(
                "it lacks public_address={:?}",
                record.public_address.addresses
            ))
        } else if record.notifier_address != own_record.notifier_address {
            Some(format!(
                "it lacks notifier_address={:?}",
                record.notifier_address.addresses
            ))
        } else if (record
            .revoked_token_digests
            .difference(&own_record.revoked_token_digests))
        .any(|digest| !self.summary.revoked_token_digests.contains(digest))
        {
            Some("it lacks the revocation of an access token".to_owned())
        } else {
            (record.revoked_certificate_digests != own_record.revoked_certificate_digests
                || record.removed_certificate_digests != own_record.removed_certificate_digests)
                .then(|| "it lacks the removal of a gateway".to_owned())
        }
    }
}

/// The revision is the Unix time in milliseconds, so it also exceeds one that no answering node has.
pub(super) fn compute_next_revision(previous: u64) -> Result<u64> {
    let now_ms = u64::try_from(SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis())?;
    Ok(now_ms.max(previous.saturating_add(1)))
}

pub(super) fn build_next_setting(
    previous: &AddressSetting,
    addresses: &[HostPort],
) -> Result<AddressSetting> {
    Ok(AddressSetting {
        revision: compute_next_revision(previous.revision)?,
        addresses: addresses.iter().map(HostPort::to_string).collect(),
    })
}

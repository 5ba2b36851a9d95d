//! `handover`.

use anyhow::anyhow;
use sorrel_client::{Client, ClientError, ConnectError, DeviceId, SyncPhase};

use super::arguments::HandoverArguments;
use super::syncing::{
    ProgressDisplay, describe_device, explain_missing_blobs, run_until_interrupt, run_until_stall,
    wait_for_credit_command,
};
use crate::output::print_line;

pub async fn hand_over_blobs(arguments: HandoverArguments) -> anyhow::Result<()> {
    let command = async |client: &Client| {
        let display = ProgressDisplay::start(client, None);
        let wait = client.wait_until_safe_to_wipe(arguments.to);
        let result = run_until_stall(client, arguments.timeout, ConnectError::is_permanent, wait);
        // An exit by SIGINT would leave the handover in effect while another process stays connected.
        let result = run_until_interrupt(result).await;
        drop(display);
        match result {
            Ok(()) => {
                print_line("safe to wipe")?;
                wait_for_credit_command(client, arguments.timeout).await;
                Ok(())
            }
            Err(error) if error.is::<ClientError>() => Err(error.context("not safe to wipe")),
            Err(error) => {
                let causes = list_causes(client, arguments.to).await?.join("; ");
                Err(anyhow!("not safe to wipe: {causes} ({error})"))
            }
        }
    };
    arguments.device.run_with_client(command).await
}

async fn list_causes(client: &Client, successor: Option<DeviceId>) -> anyhow::Result<Vec<String>> {
    let status = client.get_status().await?;
    let mut causes = Vec::new();
    if status.pending_change_count > 0 {
        let change_count = status.pending_change_count;
        causes.push(format!("{change_count} roster changes are pending"));
    }
    if status.exclusive_count > 0 {
        let blob_count = status.exclusive_count;
        causes.push(format!(
            "only this device has {blob_count} blobs, or will keep them for a member that lacks them"
        ));
    }
    for member in &status.members {
        let is_relevant = successor.map_or(status.exclusive_count > 0, |id| id == member.device_id);
        if is_relevant && member.unacknowledged_count > 0 {
            let refusal =
                (member.refusal).map(|reason| format!(", and the relay refuses: {reason}"));
            causes.push(format!(
                "{} has not acknowledged {} blobs{}",
                describe_device(client, member.device_id).await,
                member.unacknowledged_count,
                refusal.unwrap_or_default(),
            ));
        }
    }
    let progress = client.watch_progress().borrow().clone();
    if let SyncPhase::Waiting { missing_count } = progress.phase {
        causes.push(explain_missing_blobs(client, missing_count, &progress.silent_members).await);
    } else if !matches!(progress.phase, SyncPhase::Synced { .. }) {
        causes.push("this device is not synced".into());
    } else {
        let subject = match successor {
            Some(device_id) => describe_device(client, device_id).await,
            None => "a member that has the blobs".into(),
        };
        causes.push(format!(
            "{subject} must sync while this command runs, and must not be handing over itself"
        ));
    }
    Ok(causes)
}

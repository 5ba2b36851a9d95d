//! `create`, `link`, `add`, `remove`, `leave` and `set-relay`.

use std::time::Duration;

use anyhow::{Context, anyhow};
use sorrel_client::{
    Client, ClientError, ConnectError, DeviceConfig, DeviceId, LinkCode, RejectedChange, Rejection,
    RequestedChange, Status, SyncPhase,
};

use super::arguments::{
    AddArguments, CreateArguments, LeaveArguments, RemoveArguments, SetRelayArguments,
    parse_relay_url,
};
use super::qr_code::print_qr_code;
use super::syncing::{
    ProgressDisplay, describe_device, explain_missing_blobs, flush_before_exit, flush_device,
    run_until_interrupt, run_until_stall, wait_for_credit_command,
};
use crate::output::{print_line, print_note};

pub async fn create_device(arguments: CreateArguments) -> anyhow::Result<()> {
    let client = initialize_device(arguments, Client::create).await?;
    print_line(client.get_device_id())
}

pub async fn link_device(arguments: CreateArguments) -> anyhow::Result<()> {
    let client = initialize_device(arguments, Client::link).await?;
    let code = (client.get_link_code()).expect("a device that never connected is in no group");
    print_line(&code)?;
    // Last, so that the text does not scroll it off the screen.
    print_qr_code(&code);
    Ok(())
}

pub async fn add_device(arguments: AddArguments) -> anyhow::Result<()> {
    let code: LinkCode = (arguments.code.concat().parse())
        .context("CODE is not the output of `sorrel device link`")?;
    let request = RequestedChange {
        device_id: code.get_device_id(),
        is_addition: true,
        is_forced: false,
    };
    let command = async |client: &Client| {
        let add = async {
            match arguments.no_roster_changes {
                true => client.add_restricted_device(code).await,
                false => client.add_device(code).await,
            }
        };
        change_roster(client, arguments.timeout, request, add).await?;
        if let Err(error) = upload_history(client, arguments.timeout).await {
            print_note(format_args!(
                "warning: the device is added, but not all of the history has reached the relay \
                 ({error}); before you wipe this device, run `sorrel device handover`"
            ));
        }
        print_line(request.device_id)
    };
    arguments.device.run_with_client(command).await
}

pub async fn remove_device(arguments: RemoveArguments) -> anyhow::Result<()> {
    let command = async |client: &Client| {
        let remove = async {
            match arguments.force {
                true => client.force_remove_device(arguments.device_id).await,
                false => client.remove_device(arguments.device_id).await,
            }
        };
        let request = build_removal(arguments.device_id, arguments.force);
        change_roster(client, arguments.timeout, request, remove).await?;
        flush_before_exit(client).await;
        wait_for_credit_command(client, arguments.timeout).await;
        Ok(())
    };
    arguments.device.run_with_client(command).await
}

pub async fn leave_group(arguments: LeaveArguments) -> anyhow::Result<()> {
    let command = async |client: &Client| {
        let leave = async {
            match arguments.force {
                true => client.force_leave_group().await,
                false => client.leave_group().await,
            }
        };
        let request = build_removal(client.get_device_id(), arguments.force);
        change_roster(client, arguments.timeout, request, leave).await
    };
    arguments.device.run_with_client(command).await
}

pub async fn set_relay_url(arguments: SetRelayArguments) -> anyhow::Result<()> {
    let relay_url = parse_relay_url(&arguments.relay)?;
    let command = async |client: &Client| Ok(client.set_relay_url(relay_url).await?);
    arguments.device.run_with_client(command).await
}

/// Warns of each change that an earlier command has left pending, and that was rejected since.
pub async fn warn_of_rejected_changes(client: &Client) {
    // After an error they stay stored for the next command.
    for RejectedChange { change, rejection } in
        client.take_rejected_changes().await.unwrap_or_default()
    {
        print_note(format_args!(
            "warning: the pending {} of {} was not made: {rejection}",
            if change.is_addition {
                "addition"
            } else {
                "removal"
            },
            describe_device(client, change.device_id).await,
        ));
    }
}

/// Creates the device with `constructor`, and closes it.
pub(super) async fn initialize_device(
    arguments: CreateArguments,
    constructor: impl AsyncFnOnce(
        std::path::PathBuf,
        &sorrel_client::RelayUrl,
        DeviceConfig,
        sorrel_client::ClientOptions,
    ) -> Result<Client, ClientError>,
) -> anyhow::Result<Client> {
    let relay_url = parse_relay_url(&arguments.relay)?;
    let options = arguments.device.build_options()?;
    let config = DeviceConfig {
        name: arguments.name,
        release_after: arguments.release_after,
    };
    let client = constructor(arguments.device.directory, &relay_url, config, options).await?;
    client.close().await;
    Ok(client)
}

/// Runs `change`, and explains a failure: what to do about it, or whether the change stays pending.
async fn change_roster<T>(
    client: &Client,
    timeout: Duration,
    mut request: RequestedChange,
    change: impl Future<Output = Result<T, ClientError>>,
) -> anyhow::Result<()> {
    let _display = ProgressDisplay::start(client, None);
    let is_departure = request.device_id == client.get_device_id();
    let was_member = has_member(&client.get_status().await?, request.device_id);
    let change = run_until_stall(client, timeout, ConnectError::is_permanent, change);
    let error = match run_until_interrupt(change).await {
        Ok(_) => return Ok(()),
        Err(error) => error,
    };
    Err(match error.downcast_ref() {
        Some(ClientError::Rejected(Rejection::MissingBlobs {
            missing_count,
            silent_members,
        })) => anyhow!(
            "the device was not removed, because it may be the last holder of blobs: this device is \
             {}, or pass --force to give up what no other member has",
            explain_missing_blobs(client, *missing_count, silent_members).await
        ),
        Some(ClientError::Rejected(Rejection::ExclusiveBlobs { .. })) => {
            anyhow!("{error}; run `sorrel device handover` on that device first, or pass --force")
        }
        Some(ClientError::Rejected(_) | ClientError::Device(_)) => error,
        _ => {
            // This call follows any proposal, and ends the work on it, also if its commit fails.
            let _ = client.set_online(false).await;
            let status = client.get_status().await?;
            if is_departure {
                // A copy has taken a new ID meanwhile.
                request.device_id = status.device_id;
            }
            // The relay's confirmation can arrive between the timeout and the disconnection.
            let is_made = match is_departure {
                true => client.watch_progress().borrow().phase == SyncPhase::Removed,
                false => {
                    was_member != request.is_addition
                        && has_member(&status, request.device_id) == request.is_addition
                }
            };
            if is_made && status.pending_change_count == status.queued_changes.len() {
                return Ok(());
            }
            anyhow!("{error}; {}", describe_outcome(request, &status))
        }
    })
}

fn build_removal(device_id: DeviceId, is_forced: bool) -> RequestedChange {
    RequestedChange {
        device_id,
        is_addition: false,
        is_forced,
    }
}

fn has_member(status: &Status, device_id: DeviceId) -> bool {
    (status.members.iter()).any(|member| member.device_id == device_id)
}

/// Says what becomes of `request`, whose call has ended without a result.
fn describe_outcome(request: RequestedChange, status: &Status) -> &'static str {
    let is_queued = |is_forced| {
        status.queued_changes.contains(&RequestedChange {
            is_forced,
            ..request
        })
    };
    // A change that the members already show is pending until every one of them is told.
    let is_logged = status.pending_change_count > status.queued_changes.len()
        && has_member(status, request.device_id) == request.is_addition;
    if is_logged || is_queued(true) {
        "the change stays pending, and is made when this device next connects"
    } else if is_queued(request.is_forced) {
        "the change stays pending, and is made when this device next connects, unless it is rejected then, which the next command reports"
    } else if status.pending_change_count == 0 {
        "no change is pending"
    } else {
        "no change is pending for this command, so repeat it"
    }
}

async fn upload_history(client: &Client, timeout: Duration) -> anyhow::Result<()> {
    let _display = ProgressDisplay::start(client, None);
    run_until_interrupt(flush_device(client, timeout)).await?;
    for member in client.get_status().await?.members {
        if let Some(reason) = member.refusal {
            let recipient = member.device_id;
            return Err(ClientError::Refused { recipient, reason }.into());
        }
        anyhow::ensure!(
            !member.has_deferred_history,
            "the mailbox of device {} is near mailbox_quota, or the relay is nearly full",
            member.device_id
        );
    }
    Ok(())
}

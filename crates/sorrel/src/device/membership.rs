//! `create`, `link`, `add`, `remove`, `leave` and `set-relay`.

use std::time::Duration;

use anyhow::{Context, anyhow};
use sorrel_client::{Client, ClientError, ConnectError, DeviceConfig, LinkCode, Rejection};

use super::arguments::{
    AddArguments, CreateArguments, LeaveArguments, RemoveArguments, SetRelayArguments,
    parse_relay_url,
};
use super::qr_code::print_qr_code;
use super::syncing::{
    ProgressDisplay, explain_missing_blobs, flush_before_exit, flush_device, run_until_interrupt,
    run_until_stall,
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
    let command = async |client: &Client| {
        let add = async {
            match arguments.no_roster_changes {
                true => client.add_restricted_device(code).await,
                false => client.add_device(code).await,
            }
        };
        let device_id = change_roster(client, arguments.timeout, add).await?;
        if let Err(error) = upload_history(client, arguments.timeout).await {
            print_note(format_args!(
                "warning: the device is added, but not all of the history has reached the relay \
                 ({error}); before you wipe this device, run `sorrel device handover`"
            ));
        }
        print_line(device_id)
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
        change_roster(client, arguments.timeout, remove).await?;
        flush_before_exit(client).await;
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
        change_roster(client, arguments.timeout, leave).await
    };
    arguments.device.run_with_client(command).await
}

pub async fn set_relay_url(arguments: SetRelayArguments) -> anyhow::Result<()> {
    let relay_url = parse_relay_url(&arguments.relay)?;
    let command = async |client: &Client| Ok(client.set_relay_url(relay_url).await?);
    arguments.device.run_with_client(command).await
}

/// Creates the device with `constructor`, and closes it.
async fn initialize_device(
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
    change: impl Future<Output = Result<T, ClientError>>,
) -> anyhow::Result<T> {
    let _display = ProgressDisplay::start(client, None);
    let change = run_until_stall(client, timeout, ConnectError::is_permanent, change);
    let error = match run_until_interrupt(change).await {
        Ok(value) => return Ok(value),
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
            // This call follows any proposal, and ends the work on it.
            client.set_online(false).await?;
            match client.get_status().await?.pending_change_count {
                0 => anyhow!("{error}; no change is pending"),
                _ => anyhow!(
                    "{error}; the change stays pending, and is made when this device next connects"
                ),
            }
        }
    })
}

async fn upload_history(client: &Client, timeout: Duration) -> anyhow::Result<()> {
    let _display = ProgressDisplay::start(client, None);
    run_until_interrupt(flush_device(client, timeout)).await?;
    for member in client.get_status().await?.members {
        if let Some(reason) = member.refusal {
            let recipient = member.device_id;
            return Err(ClientError::Refused { recipient, reason }.into());
        }
    }
    Ok(())
}

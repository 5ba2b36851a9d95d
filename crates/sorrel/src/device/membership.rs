//! `create`, `link`, `add`, `remove` and `set-relay`.

use std::time::Duration;

use anyhow::{Context, anyhow};
use sorrel_client::{Client, ClientError, DeviceConfig, DeviceError, LinkCode};

use super::arguments::{
    AddArguments, CreateArguments, RemoveArguments, SetRelayArguments, parse_relay_url,
};
use super::qr_code::print_qr_code;
use super::syncing::{ProgressDisplay, flush_device};
use crate::output::{print_line, print_note};

pub async fn create_device(arguments: CreateArguments) -> anyhow::Result<()> {
    let client = initialize_device(arguments, Client::create).await?;
    print_line(client.get_device_id())
}

pub async fn link_device(arguments: CreateArguments) -> anyhow::Result<()> {
    let client = initialize_device(arguments, Client::link).await?;
    let code = client.get_link_code();
    print_line(&code)?;
    // Last, so that the text does not scroll it off the screen.
    print_qr_code(&code);
    Ok(())
}

pub async fn add_device(arguments: AddArguments) -> anyhow::Result<()> {
    let code: LinkCode = (arguments.code.concat().parse())
        .context("CODE is not the output of `sorrel device link`")?;
    let timeout = arguments.timeout;
    let command = async |client: &Client| {
        let add = async || client.add_device(code.clone()).await;
        let device_id = call_with_current_roster(client, timeout, add).await?;
        publish_roster(client, timeout).await;
        print_line(device_id)
    };
    arguments.device.run_with_client(command).await
}

pub async fn remove_device(arguments: RemoveArguments) -> anyhow::Result<()> {
    let command = async |client: &Client| {
        let remove = async || client.remove_device(arguments.device_id).await;
        call_with_current_roster(client, arguments.timeout, remove).await?;
        publish_roster(client, arguments.timeout).await;
        Ok(())
    };
    arguments.device.run_with_client(command).await
}

pub async fn set_relay_url(arguments: SetRelayArguments) -> anyhow::Result<()> {
    let relay_url = parse_relay_url(&arguments.relay)?;
    let command = async |client: &Client| Ok(client.set_relay_url(relay_url).await?);
    arguments.device.run_with_client(command).await
}

/// Runs `call`. If it fails for lack of a roster record that may be waiting in the mailbox, drains
/// the mailbox and runs it again.
pub async fn call_with_current_roster<T>(
    client: &Client,
    timeout: Duration,
    call: impl AsyncFn() -> Result<T, ClientError>,
) -> anyhow::Result<T> {
    let error = match call().await {
        Ok(value) => return Ok(value),
        Err(error) => error,
    };
    if !matches!(
        error.get_device_error(),
        Some(DeviceError::NotInGroup | DeviceError::UnknownDevice { .. })
    ) {
        return Err(error.into());
    }
    let _display = ProgressDisplay::start(client, None);
    let flush_result = flush_device(client, timeout).await;
    call().await.map_err(|error| match flush_result {
        Err(cause) => anyhow!("{error}, and syncing failed: {cause}"),
        Ok(()) => error.into(),
    })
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

/// A roster change is durable without the relay, so a failure here is only a warning.
async fn publish_roster(client: &Client, timeout: Duration) {
    let display = ProgressDisplay::start(client, None);
    let result = upload_roster(client, timeout).await;
    drop(display);
    if let Err(error) = result {
        print_note(format_args!(
            "warning: the change is saved, but it has not reached the relay ({error}); \
             it is sent when this device next connects"
        ));
    }
}

async fn upload_roster(client: &Client, timeout: Duration) -> anyhow::Result<()> {
    flush_device(client, timeout).await?;
    for member in client.get_status().await?.members {
        if let Some(reason) = member.refusal {
            let recipient = member.device_id;
            return Err(ClientError::Refused { recipient, reason }.into());
        }
    }
    Ok(())
}

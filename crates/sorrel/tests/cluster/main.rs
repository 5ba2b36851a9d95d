//! Tests of `sorrel cluster` and `LocalCluster` with real node and gateway processes.

mod checked_client;
mod closed_output;
mod command_line;
mod config_files;
mod faults;
mod fixtures;
mod formation;
mod gateway_restart;
mod mailbox_client;
mod membership;
mod monitoring;
mod notifier;
mod operator_directory;
mod overload;
mod pods;
mod rejoin;
mod relay_key;
mod restore;
mod root_rotation;
mod rotation;
mod service_order;
mod status;
mod tuning;

use std::time::Duration;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_sorrel");
const TIMEOUT: Duration = Duration::from_secs(120);

async fn with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(TIMEOUT, future)
        .await
        .expect("timed out")
}

async fn wait_until(mut is_done: impl AsyncFnMut() -> bool) {
    with_timeout(async {
        while !is_done().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

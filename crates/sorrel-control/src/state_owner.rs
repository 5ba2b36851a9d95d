//! Binds a separate `state_directory` to its cluster.
//!
//! Its files name nodes and revoked certificates. A new cluster that inherited them, as from a volume
//! that outlived the old one, would wait for nodes that it never had.

use std::io;

use sorrel_net::config::write_file_atomically;
use sorrel_net::secrets::NodeSecrets;
use sorrel_relay::NodeConfig;
use sorrel_wire::keys::derive_bytes;

use super::ControlError;

const FILE_NAME: &str = "cluster-id";

/// Fails if another cluster has used the state directory. Otherwise records this one, if it can.
pub fn claim_state_directory(
    config: &NodeConfig,
    secrets: &NodeSecrets,
) -> Result<(), ControlError> {
    let directory = config.get_state_directory();
    // That directory has the cluster's secrets, so it cannot outlive them.
    if directory == config.credentials_directory {
        return Ok(());
    }
    let id: [u8; 16] = derive_bytes("state directory", &[&secrets.cluster_secret.0]);
    let (path, text) = (
        directory.join(FILE_NAME),
        format!("{:032x}", u128::from_be_bytes(id)),
    );
    let result = match std::fs::read_to_string(&path) {
        Ok(stored_text) if stored_text == text => Ok(()),
        Ok(_) => return Err(ControlError::ForeignState(directory.to_owned())),
        Err(error) if error.kind() == io::ErrorKind::NotFound => write_file_atomically(&path, text),
        Err(error) => Err(error),
    };
    if let Err(error) = result {
        tracing::warn!(%error, "cannot bind state_directory to this cluster");
    }
    Ok(())
}

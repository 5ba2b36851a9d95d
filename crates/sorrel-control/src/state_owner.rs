//! Binds a separate `state_directory` to its cluster.
//!
//! Its files name nodes and revoked certificates. A new cluster that inherited them, as from a volume
//! that outlived the old one, would wait for nodes that it never had.

use sorrel_net::config::write_file_atomically;
use sorrel_net::secrets::NodeSecrets;
use sorrel_relay::NodeConfig;
use sorrel_wire::keys::derive_bytes;

use super::ControlError;

const FILE_NAME: &str = "cluster-id";

/// Fails if another cluster has used the state directory. It writes nothing.
pub fn check_state_directory(
    config: &NodeConfig,
    secrets: &NodeSecrets,
) -> Result<(), ControlError> {
    let directory = config.get_state_directory();
    match std::fs::read_to_string(directory.join(FILE_NAME)) {
        Ok(text) if text != compute_cluster_id(secrets) => {
            Err(ControlError::ForeignState(directory.to_owned()))
        }
        _ => Ok(()),
    }
}

/// Records this cluster in a state directory that names none, if it can.
pub fn claim_state_directory(config: &NodeConfig, secrets: &NodeSecrets) {
    let directory = config.get_state_directory();
    let path = directory.join(FILE_NAME);
    // The credentials directory has the cluster's secrets, so it cannot outlive them.
    if directory != config.credentials_directory
        && !path.exists()
        && let Err(error) = write_file_atomically(&path, compute_cluster_id(secrets))
    {
        tracing::warn!(%error, "cannot bind state_directory to this cluster");
    }
}

fn compute_cluster_id(secrets: &NodeSecrets) -> String {
    let id = derive_bytes("state directory", &[&secrets.cluster_secret.0]);
    format!("{:032x}", u128::from_be_bytes(id))
}

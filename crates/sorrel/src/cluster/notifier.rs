//! Writes the notifier's directory, and names it in the gateways' configurations.

use anyhow::{Result, ensure};
use sorrel_net::Role;
use sorrel_net::config::{create_private_directory, save_toml, write_file_atomically};
use sorrel_notifier::{AllowedOrigin, NotifierConfig, NotifierSecrets, load_notifier_config};

use super::ProcessId;
use super::endpoint::Endpoint;
use super::layout::{Layout, SUMMARY_FILE_NAME};

impl Layout {
    pub fn create_notifier(
        &mut self,
        endpoint: &Endpoint,
        origins: &[AllowedOrigin],
    ) -> Result<()> {
        let directory = self.get_process_directory(ProcessId::Notifier);
        ensure!(
            self.summary.notifier_address.is_none(),
            "the cluster has a notifier already, in {directory:?}"
        );
        // Its keys may be the only ones that open the devices' tickets.
        ensure!(
            directory.symlink_metadata().is_err(),
            "{directory:?} exists, but {SUMMARY_FILE_NAME} does not list it; delete it if an \
             interrupted command left it, and otherwise run `sorrel cluster refresh`"
        );
        self.check_new_ports(std::slice::from_ref(endpoint))?;
        let mut config = NotifierConfig::new(endpoint.bind.listen, endpoint.bind.metrics);
        config.web_push.allowed_origins = origins.to_vec();
        let credentials = self.load_authority()?.issue_credentials(Role::Notifier)?;
        let secrets = NotifierSecrets::generate(&self.load_signer()?);
        create_private_directory(&directory)?;
        write_file_atomically(
            &directory.join(&config.credentials_file),
            credentials.to_pem(),
        )?;
        save_toml(&directory.join(&config.secrets_file), &secrets)?;
        save_toml(&self.get_config_file(ProcessId::Notifier), &config)?;
        let address = endpoint.format_address();
        self.set_config_key(&self.list_gateway_ids(), "notifier_address", address)?;
        self.summary.notifier_address = Some(endpoint.address.clone());
        self.save_summary()
    }

    pub fn set_push_origins(&self, origins: &[AllowedOrigin]) -> Result<()> {
        let mut web_push =
            load_notifier_config(&self.get_config_file(ProcessId::Notifier))?.web_push;
        web_push.allowed_origins = origins.to_vec();
        self.set_config_key(&[ProcessId::Notifier], "web_push", web_push)
    }
}

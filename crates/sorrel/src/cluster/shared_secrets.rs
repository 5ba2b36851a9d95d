//! The access tokens and relay keys that all processes of a kind share.
//!
//! The files of a directory differ after an interrupted command, and in a backup into which only the
//! remaining machines were copied back. So no single file is trusted: the latest version counts.

use anyhow::{Context, Result, bail};
use sorrel_gateway::GatewayConfig;
use sorrel_net::AccessToken;
use sorrel_net::config::load_toml;
use sorrel_net::secrets::{NodeCredentials, NodeSecrets, RelayKeySeed};

use super::ProcessId;
use super::layout::Layout;

/// The latest version of each.
pub(super) struct SharedSecrets {
    /// Oldest first, and not empty.
    pub access_tokens: Vec<AccessToken>,
    /// Oldest first, and not empty.
    pub relay_keys: Vec<RelayKeySeed>,
    /// The generation of the key that gateways announce.
    pub announced_key_epoch: u32,
}

impl Layout {
    pub fn load_shared_secrets(&self) -> Result<SharedSecrets> {
        let configs = self.load_gateway_configs()?;
        let relay_keys = self.load_node_secrets()?.relay_keys;
        let oldest_key = relay_keys.first().context("relay_keys is empty")?;
        let verifying_key = &self.get_url().verifying_key;
        let keys =
            (configs.iter()).filter_map(|(_, config)| config.relay_key.verify(verifying_key));
        // Nodes delete a key only after the gateways have switched to the next one.
        let announced_key_epoch =
            (keys.map(|key| key.key_epoch)).fold(oldest_key.key_epoch, u32::max);
        let mut access_tokens = self.select_latest_tokens(&configs)?;
        let url_token = &self.get_url().access_token;
        // The files were copied back from machines that had yet to get the token of a root rotation.
        if (access_tokens.last())
            .is_some_and(|token| token != url_token && self.summary.is_token_exposed(token))
        {
            access_tokens.push(url_token.clone());
        }
        Ok(SharedSecrets {
            access_tokens,
            relay_keys,
            announced_key_epoch,
        })
    }

    /// Returns the secrets of a node with the latest relay keys. All share them, apart from the
    /// storage key.
    pub fn load_node_secrets(&self) -> Result<NodeSecrets> {
        let load = |id| Ok(NodeCredentials::load(&self.get_credentials_directory(id))?.secrets);
        let secrets = self.select_stored(self.list_node_ids()).map(load);
        let secrets = secrets.collect::<Result<Vec<NodeSecrets>>>()?;
        let latest = secrets.into_iter().max_by_key(|secrets| {
            let epochs = secrets.relay_keys.iter().map(|key| key.key_epoch);
            (epochs.clone().max(), epochs.min())
        });
        latest.context("the directory has no node-N")
    }

    pub fn load_gateway_configs(&self) -> Result<Vec<(ProcessId, GatewayConfig)>> {
        let load = |id| Ok((id, load_toml(&self.get_config_file(id))?));
        self.select_stored(self.list_gateway_ids())
            .map(load)
            .collect()
    }

    /// Gives every process `secrets`.
    pub fn save_shared_secrets(&self, secrets: &SharedSecrets) -> Result<()> {
        self.save_relay_keys(&secrets.relay_keys)?;
        let settings = self.build_gateway_secrets(secrets)?;
        (self.list_gateway_ids().into_iter()).try_for_each(|id| self.set_config_keys(id, &settings))
    }

    pub fn save_relay_keys(&self, keys: &[RelayKeySeed]) -> Result<()> {
        for id in self.list_stored_node_ids()? {
            let directory = self.get_credentials_directory(id);
            let mut credentials = NodeCredentials::load(&directory)?;
            credentials.secrets.relay_keys = keys.to_vec();
            credentials.save(&directory)?;
        }
        Ok(())
    }

    /// Returns the keys of a gateway's configuration that hold `secrets`.
    pub fn build_gateway_secrets(&self, secrets: &SharedSecrets) -> Result<toml::Table> {
        let key_epoch = secrets.announced_key_epoch;
        let key = (secrets.relay_keys.iter()).find(|key| key.key_epoch == key_epoch);
        let key = key.with_context(|| {
            format!(
                "a gateway announces key_epoch={key_epoch}, which no node-N has; copy those \
                 directories back from their machines"
            )
        })?;
        let mut settings = toml::Table::try_from(GatewayConfig {
            access_tokens: secrets.access_tokens.clone(),
            relay_key: self.sign_relay_key(key)?,
            verifying_key: Some(self.get_url().verifying_key),
            ..self.load_gateway_config()?
        })?;
        settings.retain(|key, _| ["access_tokens", "relay_key", "verifying_key"].contains(&key));
        Ok(settings)
    }

    /// Lists each token of the directory as revoked that is not among `current_tokens`.
    pub fn record_revoked_tokens(&mut self, current_tokens: &[AccessToken]) -> Result<()> {
        let configs = self.load_gateway_configs()?.into_iter();
        let tokens = configs.flat_map(|(_, config)| config.access_tokens);
        for token in tokens.chain([self.get_url().access_token.clone()]) {
            let (digest, digests) = (
                token.compute_digest(),
                &mut self.summary.revoked_token_digests,
            );
            if !current_tokens.contains(&token) && !digests.contains(&digest) {
                digests.push(digest);
            }
        }
        Ok(())
    }

    /// Skips a directory that was deleted before the command that removes its process.
    pub fn select_stored(&self, ids: Vec<ProcessId>) -> impl Iterator<Item = ProcessId> {
        (ids.into_iter()).filter(|id| self.get_process_directory(*id).exists())
    }

    fn select_latest_tokens(
        &self,
        configs: &[(ProcessId, GatewayConfig)],
    ) -> Result<Vec<AccessToken>> {
        let mut known_digests = self.summary.revoked_token_digests.clone();
        known_digests.push(self.get_url().access_token.compute_digest());
        let mut versions = Vec::<(ProcessId, &[AccessToken])>::new();
        for (id, config) in configs {
            if versions
                .iter()
                .all(|(_, tokens)| *tokens != config.access_tokens)
            {
                versions.push((*id, &config.access_tokens));
            }
        }
        let mut latest = versions.iter().filter(|(_, tokens)| {
            !(versions.iter()).any(|(_, other)| is_later(other, tokens, &known_digests))
        });
        match (latest.next(), latest.next()) {
            (Some((_, tokens)), None) if !tokens.is_empty() => Ok(tokens.to_vec()),
            (Some((first_id, _)), Some((second_id, _))) => bail!(
                "{first_id} and {second_id} have unrelated access_tokens; give the outdated or \
                 removed one the access_tokens of the other"
            ),
            _ => bail!("no gateway-N/config.toml has usable access_tokens"),
        }
    }
}

/// Returns whether `tokens` come from a later step of rotation than `other`. A rotation goes from
/// `[a]` over `[a, b]` to `[b]`. `known_digests` are the tokens of `cluster.toml`, oldest first, and
/// any other token is later than those.
fn is_later(tokens: &[AccessToken], other: &[AccessToken], known_digests: &[String]) -> bool {
    let (Some(last), Some(other_last)) = (tokens.last(), other.last()) else {
        return !tokens.is_empty();
    };
    let get_rank = |token: &AccessToken| {
        let digest = token.compute_digest();
        (known_digests.iter().rposition(|known| *known == digest)).unwrap_or(usize::MAX)
    };
    match last == other_last {
        true => tokens.len() < other.len(),
        false if other.contains(last) => false,
        false => tokens.contains(other_last) || get_rank(last) > get_rank(other_last),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn orders_the_steps_of_rotations_and_no_unrelated_tokens() {
        let [a, b, c] = std::array::from_fn(|_| AccessToken::generate());
        let known_digests = [a.compute_digest()];
        let steps = [
            vec![a.clone()],
            vec![a, b.clone()],
            vec![b.clone()],
            vec![b, c.clone()],
            vec![c],
        ];
        for (index, earlier) in steps.iter().enumerate() {
            for (later_index, later) in steps.iter().enumerate().skip(index) {
                // Nothing relates `[c]` to a list that ends with `b`.
                let is_ordered =
                    later_index > index && (later_index < 4 || [0, 3].contains(&index));
                assert_eq!(is_later(later, earlier, &known_digests), is_ordered);
                assert!(!is_later(earlier, later, &known_digests));
            }
        }
    }
}

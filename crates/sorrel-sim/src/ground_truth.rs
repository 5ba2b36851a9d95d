//! The group membership that the relay must not be able to learn, for scoring an audit.

use std::{fs, path::Path};

use anyhow::{Context, ensure};
use data_encoding::HEXLOWER;
use serde::{Deserialize, Serialize};
use sorrel_wire::MailboxId;

const FILE_NAME: &str = "ground-truth.json";
const VERSION: u32 = 1;

/// Written into a run's directory, outside the data directories of the nodes.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct GroundTruth {
    /// For each group, every mailbox that one of its devices has owned.
    pub groups: Vec<Vec<MailboxId>>,
}

#[derive(Serialize, Deserialize)]
struct GroundTruthFile {
    version: u32,
    groups: Vec<Vec<String>>,
}

impl GroundTruth {
    /// Writes `ground-truth.json` in `run_directory`.
    pub fn save(&self, run_directory: &Path) -> anyhow::Result<()> {
        let encode_group =
            |group: &Vec<MailboxId>| group.iter().map(|id| HEXLOWER.encode(&id.0)).collect();
        let file = GroundTruthFile {
            version: VERSION,
            groups: self.groups.iter().map(encode_group).collect(),
        };
        let path = run_directory.join(FILE_NAME);
        Ok(sorrel_net::config::write_file_atomically(
            &path,
            serde_json::to_vec(&file)?,
        )?)
    }

    /// Reads what [`Self::save`] wrote.
    pub fn load(run_directory: &Path) -> anyhow::Result<Self> {
        let decode_id = |text: &String| {
            let bytes = HEXLOWER.decode(text.as_bytes())?;
            anyhow::Ok(MailboxId(bytes.as_slice().try_into()?))
        };
        let path = run_directory.join(FILE_NAME);
        let load = || {
            let GroundTruthFile { version, groups } = serde_json::from_slice(&fs::read(&path)?)?;
            ensure!(version == VERSION, "version={version} is not {VERSION}");
            let groups = groups
                .iter()
                .map(|group| group.iter().map(decode_id).collect());
            Ok(Self {
                groups: groups.collect::<anyhow::Result<_>>()?,
            })
        };
        load().with_context(|| format!("cannot read the ground truth {}", path.display()))
    }
}

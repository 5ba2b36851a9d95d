//! Reads the manifest of format version 1. Its runs stay as they are until a merge rewrites them.

use serde::Deserialize;

use super::layer::LayerHeader;
use super::manifest::{Checkpoint, Manifest, ShardRecord};
use super::marker::Generations;
use super::records::RecordTotals;
use super::run::format::{RunDescriptor, RunId};
use crate::{MailboxRange, ShardId, StoreConfig};

#[derive(Deserialize)]
struct ShardV1 {
    shard: ShardId,
    generations: Generations,
    runs: Vec<RunV1>,
}

#[derive(Deserialize)]
struct RunV1 {
    id: RunId,
    entry_count: u32,
    cell_count: u32,
    body_offset: u64,
    directory_bytes: u64,
    level: u8,
}

pub(super) fn decode_manifest(plaintext: &[u8]) -> Option<Manifest> {
    let (config, checkpoint, shards): (StoreConfig, Checkpoint, Vec<ShardV1>) =
        postcard::from_bytes(plaintext).ok()?;
    let convert_shard = |shard: ShardV1| ShardRecord {
        shard: shard.shard,
        generations: shard.generations,
        record_totals: RecordTotals::new(config.layout),
        layers: (shard.runs.iter())
            .map(|run| (LayerHeader::from_level(run.level), vec![convert_run(run)]))
            .collect(),
    };
    Some(Manifest {
        is_outdated: true,
        config,
        checkpoint,
        scrub_cursor: 0,
        shards: shards.into_iter().map(convert_shard).collect(),
    })
}

fn convert_run(run: &RunV1) -> RunDescriptor {
    RunDescriptor {
        id: run.id,
        file_id: run.id,
        shared_file_bytes: None,
        last_id: MailboxRange::ALL.last,
        index_offset: 0,
        entry_count: run.entry_count,
        cell_count: run.cell_count,
        body_offset: run.body_offset,
        record_bytes: 0,
        directory_bytes: run.directory_bytes,
        version: 1,
    }
}

//! Test data, and a comparison of any store with the in-memory model.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel_store::{
    CellKey, DigestKey, LogPosition, MailboxRange, Record, ShardId, Store, StoreConfig, StoreError,
    Update,
};
use sorrel_wire::keys::derive_bytes;
use sorrel_wire::{CELL_BYTES, Cell, CellId, MailboxId};

pub const SHARD_COUNT: u16 = 4;
const MAILBOX_COUNT: u32 = 12;
const RECORD_COUNT: u32 = 100;
const CELL_ID_COUNT: u32 = 96;

pub fn create_config() -> StoreConfig {
    StoreConfig {
        layout: u32::from(SHARD_COUNT).try_into().unwrap(),
        digest_key: DigestKey([7; 16]),
    }
}

pub fn create_mailbox_id(index: u32) -> MailboxId {
    MailboxId(derive_bytes("test mailbox", &[&index.to_le_bytes()]))
}

pub fn create_cell(index: u32) -> Cell {
    let id = CellId(derive_bytes("test cell", &[&index.to_le_bytes()]));
    let body = Bytes::from(id.0.repeat(CELL_BYTES / 16))
        .try_into()
        .unwrap();
    Cell { id, body }
}

pub fn create_record(is_sealed: bool, byte: u8, value_bytes: usize) -> Record {
    let value = vec![byte; value_bytes].into();
    Record { is_sealed, value }
}

/// Returns records on both sides of the size that a page holds inline.
fn generate_record(rng: &mut ChaCha8Rng) -> Record {
    let value_bytes = [0, 17, 17, 256, 257, 3000][rng.random_range(0..6)];
    create_record(rng.random_bool(0.05), rng.random_range(0..3), value_bytes)
}

pub fn wait_until_durable(store: &mut dyn Store) {
    let deadline = Instant::now() + Duration::from_secs(120);
    store.request_sync();
    while store.poll_durable_position().unwrap() < store.get_applied_position() {
        assert!(Instant::now() < deadline, "sync timed out");
        std::thread::sleep(Duration::from_micros(200));
    }
}

/// A mutation over a small key space, so that duplicates and tombstones collide often.
#[derive(Debug, Clone)]
pub enum Operation {
    Update {
        mailbox_id: MailboxId,
        append: Vec<Cell>,
        remove: Vec<CellId>,
        max_cell_count: u64,
        record: Option<Record>,
    },
    Discard(CellKey),
    RotateTombstones(ShardId),
    DeleteShard(ShardId),
    SetMetadata(u8, Option<Vec<u8>>),
}

impl Operation {
    pub fn generate_sequence(seed: u64) -> impl Iterator<Item = Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        std::iter::repeat_with(move || Self::generate(&mut rng))
    }

    pub fn from_record(mailbox_index: u32, record: Record) -> Self {
        Self::Update {
            mailbox_id: create_mailbox_id(mailbox_index),
            append: Vec::new(),
            remove: Vec::new(),
            max_cell_count: u64::MAX,
            record: Some(record),
        }
    }

    fn generate(rng: &mut ChaCha8Rng) -> Self {
        let mailbox_id = create_mailbox_id(rng.random_range(0..MAILBOX_COUNT));
        let shard = ShardId(rng.random_range(0..SHARD_COUNT));
        let mut generate_cells = |min_count, max_count| -> Vec<Cell> {
            (0..rng.random_range(min_count..=max_count))
                .map(|_| create_cell(rng.random_range(0..CELL_ID_COUNT)))
                .collect()
        };
        let (append, removed, discarded) = (
            generate_cells(0, 8),
            generate_cells(0, 4),
            generate_cells(1, 1),
        );
        match rng.random_range(0..200) {
            0 => Self::DeleteShard(shard),
            1..12 => Self::RotateTombstones(shard),
            12..24 => Self::Discard(CellKey {
                mailbox_id,
                cell_id: discarded[0].id,
            }),
            24..32 => {
                let value = rng
                    .random_bool(0.7)
                    .then(|| vec![rng.random(); rng.random_range(0..300)]);
                Self::SetMetadata(rng.random_range(0..4), value)
            }
            32..56 => Self::from_record(rng.random_range(0..RECORD_COUNT), generate_record(rng)),
            _ => Self::Update {
                mailbox_id,
                append,
                remove: removed.iter().map(|cell| cell.id).collect(),
                max_cell_count: rng.random_range(20..CELL_ID_COUNT.into()),
                record: rng.random_bool(0.4).then(|| generate_record(rng)),
            },
        }
    }

    /// Returns the position, and the rest of the result as text for comparison.
    pub fn apply_to(&self, store: &mut dyn Store) -> Result<(LogPosition, String), StoreError> {
        let position = match self {
            Self::Update {
                mailbox_id,
                append,
                remove,
                max_cell_count,
                record,
            } => {
                let update = Update {
                    mailbox_id: *mailbox_id,
                    append,
                    remove,
                    max_cell_count: *max_cell_count,
                    space_class: Default::default(),
                    record: record.as_ref(),
                };
                return match store.apply_update(update) {
                    Ok(applied) => Ok((applied.position, format!("{applied:?}"))),
                    Err(error @ StoreError::LimitExceeded { .. }) => {
                        Ok((store.get_applied_position(), error.to_string()))
                    }
                    Err(error) => Err(error),
                };
            }
            Self::Discard(key) => store.discard_cell(key),
            Self::RotateTombstones(shard) => store.rotate_tombstones(*shard),
            Self::DeleteShard(shard) => store.delete_shard(*shard),
            Self::SetMetadata(key, value) => store.set_metadata(&[*key], value.as_deref()),
        }?;
        Ok((position, String::new()))
    }
}

/// Compares everything that [`Operation`] can change.
pub fn assert_same_contents(actual: &mut dyn Store, expected: &mut dyn Store) {
    assert_eq!(
        actual.get_applied_position(),
        expected.get_applied_position()
    );
    for key in 0..=u8::MAX {
        assert_eq!(actual.get_metadata(&[key]), expected.get_metadata(&[key]));
    }
    let get_counts = |store: &dyn Store| {
        let usage = store.get_usage();
        (
            usage.cell_count,
            usage.mailbox_count,
            usage.tombstone_count,
            usage.record_count,
        )
    };
    assert_eq!(get_counts(actual), get_counts(expected));
    for range in [0, 1, 4]
        .into_iter()
        .flat_map(|bit_count| MailboxRange::ALL.split(bit_count))
    {
        assert_eq!(
            actual.summarize_range(range),
            expected.summarize_range(range)
        );
        assert_eq!(
            actual.list_mailboxes(range, None, 5),
            expected.list_mailboxes(range, None, 5)
        );
        assert_eq!(
            actual.summarize_records(range).unwrap(),
            expected.summarize_records(range).unwrap()
        );
    }
    for shard in create_config().layout.list_shards() {
        let summary = actual.summarize_shard_records(shard);
        assert_eq!(summary, expected.summarize_shard_records(shard));
    }
    for (index, mailbox_id) in (0..RECORD_COUNT).map(create_mailbox_id).enumerate() {
        let inspect_record = |store: &mut dyn Store| {
            let range = MailboxRange {
                last: mailbox_id,
                ..MailboxRange::ALL
            };
            (
                store.is_sealed(&mailbox_id).unwrap(),
                store.get_record(&mailbox_id).unwrap(),
                (index % 10 == 0).then(|| {
                    let page = store.list_records(MailboxRange::ALL, Some(mailbox_id), 9);
                    (page.unwrap(), store.summarize_records(range).unwrap())
                }),
            )
        };
        assert_eq!(inspect_record(actual), inspect_record(expected));
    }
    let cell_ids: Vec<_> = (0..CELL_ID_COUNT)
        .map(|index| create_cell(index).id)
        .collect();
    for mailbox_id in (0..MAILBOX_COUNT).map(create_mailbox_id) {
        let inspect_mailbox = |store: &mut dyn Store| {
            let range = MailboxRange {
                first: mailbox_id,
                ..MailboxRange::ALL
            };
            let states: Vec<_> = cell_ids
                .iter()
                .map(|cell_id| store.get_state(&mailbox_id, cell_id).unwrap())
                .collect();
            (
                states,
                store.summarize_mailbox(&mailbox_id),
                store.summarize_range(range),
                store.list_mailboxes(MailboxRange::ALL, Some(mailbox_id), 4),
                store.list_cell_ids(&mailbox_id, None, usize::MAX).unwrap(),
                store
                    .list_cell_ids(&mailbox_id, Some(cell_ids[0]), 7)
                    .unwrap(),
                store.read_cells(&mailbox_id, &cell_ids).unwrap(),
            )
        };
        assert_eq!(inspect_mailbox(actual), inspect_mailbox(expected));
    }
}

//! The secrets of the channels that were opened recently.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{RwLock, RwLockReadGuard};

use foldhash::HashMap;
use foldhash::quality::RandomState;
use sorrel_wire::channel::{ChannelHeader, ChannelSecret};
use sorrel_wire::frame::Failure;
use sorrel_wire::relay_key::RelayPrivateKey;

use crate::ShardKey;
use crate::stamp_key::StampKey;

const POISONED: &str = "a thread panicked while it held the channel cache";

/// The channels of a full generation, which then fills a table of 4,096 slots. No request grows or
/// empties more than one.
const MAX_GENERATION_CAPACITY: usize = 3584;

/// The relay's keys, and the channels that were opened recently. All links share it.
///
/// An evicted channel costs its next request one public-key operation.
pub struct ChannelCache {
    relay_keys: BTreeMap<u32, RelayPrivateKey>,
    pub(crate) shard_key: ShardKey,
    pub(crate) stamp_key: StampKey,
    generation_capacity: usize,
    /// Selects the segment of a channel.
    hasher: RandomState,
    segments: RwLock<Vec<Generations>>,
    later_key_count: AtomicU64,
}

/// A full `current` replaces `previous`, and a channel that is used again moves to `current`. That
/// approximates LRU without a write per hit, so that links look up in parallel.
#[derive(Default)]
struct Generations {
    current: HashMap<ChannelHeader, ChannelSecret>,
    previous: HashMap<ChannelHeader, ChannelSecret>,
}

impl ChannelCache {
    /// Creates a cache of at most `channel_capacity` channels, of about 80 bytes each. It holds
    /// about the more recently used half.
    pub fn new(
        relay_keys: impl IntoIterator<Item = RelayPrivateKey>,
        shard_key: ShardKey,
        channel_capacity: usize,
    ) -> Self {
        let relay_keys = relay_keys.into_iter();
        let segment_count = channel_capacity
            .div_ceil(2 * MAX_GENERATION_CAPACITY)
            .max(1);
        Self {
            relay_keys: relay_keys
                .map(|key| (key.get_public_key().key_epoch, key))
                .collect(),
            stamp_key: shard_key.derive_stamp_key(),
            shard_key,
            generation_capacity: channel_capacity / 2 / segment_count,
            hasher: RandomState::default(),
            segments: RwLock::new((0..segment_count).map(|_| Generations::default()).collect()),
            later_key_count: AtomicU64::new(0),
        }
    }

    /// Returns the number of requests so far whose key is later than all of this node's.
    pub fn count_later_key_requests(&self) -> u64 {
        self.later_key_count.load(Ordering::Relaxed)
    }

    /// Looks up many headers at once, so that their cache misses overlap. For a header that is not
    /// found, call [`Self::open_channel`].
    pub(crate) fn find_secrets<'a>(
        &self,
        headers: impl Iterator<Item = Option<&'a ChannelHeader>>,
        secrets: &mut Vec<Option<ChannelSecret>>,
    ) {
        let segments = self.read_segments();
        secrets.extend(headers.map(|header| {
            let generations = &segments[self.select_segment(header?, segments.len())];
            generations.current.get(header?).cloned()
        }));
    }

    /// Calls `open` with the channel's secret, and caches the secret if that succeeds.
    pub(crate) fn open_channel<T>(
        &self,
        header: ChannelHeader,
        open: impl FnOnce(&ChannelSecret) -> Result<T, Failure>,
    ) -> Result<(ChannelSecret, T), Failure> {
        let index = self.select_segment(&header, self.read_segments().len());
        let cached_secret = self.read_segments()[index].find_secret(&header);
        let secret = match cached_secret {
            Some(secret) => secret,
            None => {
                if self.relay_keys.range(header.key_epoch..).next().is_none() {
                    self.later_key_count.fetch_add(1, Ordering::Relaxed);
                }
                let relay_key = self.relay_keys.get(&header.key_epoch);
                let relay_key = relay_key.ok_or(Failure::UnknownKeyEpoch)?;
                ChannelSecret::derive(header, relay_key).or(Err(Failure::Malformed))?
            }
        };
        let request = open(&secret)?;
        let generations = &mut self.segments.write().expect(POISONED)[index];
        if generations.current.len() >= self.generation_capacity {
            std::mem::swap(&mut generations.current, &mut generations.previous);
            generations.current.clear();
        }
        generations.current.insert(header, secret.clone());
        Ok((secret, request))
    }

    fn select_segment(&self, header: &ChannelHeader, segment_count: usize) -> usize {
        self.hasher.hash_one(header) as usize % segment_count
    }

    fn read_segments(&self) -> RwLockReadGuard<'_, Vec<Generations>> {
        self.segments.read().expect(POISONED)
    }
}

impl Generations {
    fn find_secret(&self, header: &ChannelHeader) -> Option<ChannelSecret> {
        let secret = self.current.get(header);
        secret.or_else(|| self.previous.get(header)).cloned()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_header(number: u8) -> ChannelHeader {
        ChannelHeader {
            key_epoch: 1,
            encapsulated_key: [number; 32],
        }
    }

    #[test]
    fn keeps_recently_used_channels_that_opened_a_request() {
        let shard_key = ShardKey::from_cluster_secret(&[2; 32]);
        let cache = ChannelCache::new([RelayPrivateKey::from_seed(1, &[1; 32])], shard_key, 4);
        for number in [1, 2, 3, 1, 4, 5] {
            assert!(cache.open_channel(build_header(number), |_| Ok(())).is_ok());
        }
        let result = cache.open_channel(build_header(6), |_| Err::<(), _>(Failure::Malformed));
        assert!(result.is_err());

        let generations = &cache.read_segments()[0];
        let is_cached = |number: &u8| generations.find_secret(&build_header(*number)).is_some();
        assert_eq!(Vec::from_iter((1..=6).filter(is_cached)), [1, 3, 4, 5]);
    }
}

//! Keeps the usage of the busiest addresses in shared memory, so that a restart renews no budget.
//!
//! No disk may hold anything about an address, so a reboot does renew them. An entry has only a keyed
//! hash of its address, and is deleted once its budgets have refilled.
//!
//! A worker only appends a changed entry to the encoded map. The listener's thread rewrites the file.

use std::collections::BTreeMap;
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard, Once};
use std::time::{SystemTime, UNIX_EPOCH};

use sorrel_net::config::write_file_atomically;
use sorrel_wire::codec;
use sorrel_wire::frame::decode_frames;
use sorrel_wire::keys::derive_bytes;

pub(crate) const SHARED_MEMORY_DIRECTORY: &str = "/dev/shm";

/// The seconds until the data budget and the reserved budget of an address are full, each with its
/// rate per second. The next process may have other rates.
pub(crate) type RefillTimes = [(f64, f64); 2];

/// [`RefillTimes`] since the Unix epoch, by the digest of the address.
type Entries = BTreeMap<[u8; 16], RefillTimes>;

pub(crate) struct BudgetFile {
    path: PathBuf,
    key: [u8; 32],
    entries: Mutex<Entries>,
    has_appended_entries: AtomicBool,
    write_warning: Once,
}

impl BudgetFile {
    /// Reads the file of the previous process with this `secret`. An unreadable file counts as empty.
    pub fn open(directory: &Path, secret: &[u8]) -> Self {
        // The label has the format's version, so each version has its own file.
        let name: [u8; 16] = derive_bytes("budget file name 1", &[secret]);
        let name = data_encoding::HEXLOWER.encode(&name);
        let path = directory.join(format!("sorrel-budgets-{name}"));
        let bytes = path.is_file().then(|| std::fs::read(&path).ok()).flatten();
        let entries = bytes.and_then(|bytes| decode_entries(&bytes));
        Self {
            path,
            key: derive_bytes("budget file key", &[secret]),
            entries: Mutex::new(entries.unwrap_or_default()),
            has_appended_entries: false.into(),
            write_warning: Once::new(),
        }
    }

    /// Lets the remaining usage of each entry refill at `rates` per second from `now` on.
    pub fn convert_to_rates(&self, rates: [f64; 2], now: SystemTime) {
        let (mut entries, now_s) = (self.lock_entries(), to_unix_s(now));
        for full_times in entries.values_mut() {
            for ((time_s, rate), new_rate) in full_times.iter_mut().zip(rates) {
                *time_s = now_s + (*time_s - now_s).max(0.0) * *rate / new_rate;
                *rate = new_rate;
            }
        }
        if !entries.is_empty() {
            self.write_entries(&entries);
        }
    }

    pub fn find_refill_times(&self, network: IpAddr, now: SystemTime) -> Option<RefillTimes> {
        let full_times = *self.lock_entries().get(&self.compute_digest(network))?;
        Some(full_times.map(|(time_s, rate)| ((time_s - to_unix_s(now)).max(0.0), rate)))
    }

    pub fn save_refill_times(&self, network: IpAddr, refill_times: RefillTimes, now: SystemTime) {
        let full_times = refill_times.map(|(time_s, rate)| (to_unix_s(now) + time_s, rate));
        let mut entries = self.lock_entries();
        let digest = self.compute_digest(network);
        entries.insert(digest, full_times);
        if entries.len() == 1 {
            return self.write_entries(&entries);
        }
        self.has_appended_entries.store(true, Relaxed);
        let file = OpenOptions::new().append(true).open(&self.path);
        self.warn_of_error(
            file.and_then(|mut file| file.write_all(&codec::encode(&(digest, full_times)))),
        );
    }

    /// Deletes the entries whose budgets are full, and the file with the last one.
    pub fn expire_entries(&self, now: SystemTime) {
        let mut entries = self.lock_entries();
        let entry_count = entries.len();
        entries.retain(|_, full_times| {
            full_times
                .iter()
                .any(|(time_s, _)| *time_s > to_unix_s(now))
        });
        if self.has_appended_entries.swap(false, Relaxed) || entries.len() < entry_count {
            self.write_entries(&entries);
        }
    }

    fn write_entries(&self, entries: &Entries) {
        let result = match entries.is_empty() {
            true => std::fs::remove_file(&self.path),
            false => write_file_atomically(&self.path, codec::encode(entries)),
        };
        self.warn_of_error(result);
    }

    fn warn_of_error(&self, result: io::Result<()>) {
        if let Err(error) = result {
            (self.write_warning)
                .call_once(|| tracing::warn!(%error, "a restart will renew the address budgets"));
        }
    }

    fn compute_digest(&self, network: IpAddr) -> [u8; 16] {
        derive_bytes("budget file entry", &[&self.key, &codec::encode(&network)])
    }

    fn lock_entries(&self) -> MutexGuard<'_, Entries> {
        self.entries.lock().expect("a budget file does not panic")
    }
}

fn decode_entries(mut bytes: &[u8]) -> Option<Entries> {
    let mut entries: Entries = codec::decode_next(&mut bytes).ok()?;
    entries.extend(decode_frames::<([u8; 16], RefillTimes)>(bytes).flatten());
    Some(entries)
}

fn to_unix_s(time: SystemTime) -> f64 {
    let duration = time.duration_since(UNIX_EPOCH).unwrap_or_default();
    duration.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn keeps_an_entry_without_its_address_until_both_budgets_are_full() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = |secret| BudgetFile::open(directory.path(), secret);
        let get_time = |time_s| UNIX_EPOCH + Duration::from_secs(time_s);
        let octets = [192, 0, 2, 77];
        let network = IpAddr::from(octets);
        open_file(b"a").save_refill_times(network, [(100.0, 8.0), (10.0, 2.0)], get_time(1000));

        let (file, now) = (open_file(b"a"), get_time(1030));
        file.expire_entries(now);
        assert_eq!(
            file.find_refill_times(network, now),
            Some([(70.0, 8.0), (0.0, 2.0)])
        );
        assert_eq!(file.find_refill_times([192, 0, 2, 1].into(), now), None);
        assert_eq!(open_file(b"b").find_refill_times(network, now), None);
        let bytes = std::fs::read(&file.path).unwrap();
        assert!(!bytes.windows(4).any(|window| window == octets));

        file.expire_entries(get_time(1100));
        assert_eq!(directory.path().read_dir().unwrap().count(), 0);
    }

    #[test]
    fn appends_each_change_and_compacts_later() {
        let directory = tempfile::tempdir().unwrap();
        let file = BudgetFile::open(directory.path(), b"a");
        let get_length = || file.path.metadata().unwrap().len();
        for time_s in [100.0, 200.0] {
            for index in 0..100 {
                file.save_refill_times([192, 0, 2, index].into(), [(time_s, 1.0); 2], UNIX_EPOCH);
            }
        }
        assert_eq!(get_length(), 1 + 200 * 48);
        let reopened = BudgetFile::open(directory.path(), b"a");
        assert_eq!(
            reopened.find_refill_times([192, 0, 2, 7].into(), UNIX_EPOCH),
            Some([(200.0, 1.0); 2])
        );
        file.expire_entries(UNIX_EPOCH);
        assert_eq!(get_length(), 1 + 100 * 48);
    }

    #[test]
    fn refills_a_saved_entry_at_the_current_rates() {
        let directory = tempfile::tempdir().unwrap();
        let open_file = || BudgetFile::open(directory.path(), b"a");
        let get_time = |time_s| UNIX_EPOCH + Duration::from_secs(time_s);
        let network = IpAddr::from([192, 0, 2, 77]);
        open_file().save_refill_times(network, [(110.0, 8.0), (30.0, 2.0)], get_time(1000));

        open_file().convert_to_rates([80.0, 1.0], get_time(1010));

        let refill_times = open_file().find_refill_times(network, get_time(1040));
        assert_eq!(refill_times, Some([(0.0, 80.0), (10.0, 1.0)]));
    }
}

//! The node's durable log position and highest loss number, in two files outside its data directory.
//!
//! The runtime file is always current, so it proves that a restart followed no rollback. The position
//! file lags, but survives a reboot. It exposes a rollback even if all peers were rolled back too.

use std::io;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use sorrel_control::RuntimeFile;
use sorrel_net::secrets::NodeSecrets;
use sorrel_relay::NodeConfig;
use sorrel_relay::map::Incarnation;
use sorrel_relay::message::DiskHistory;
use sorrel_store::LogPosition;
use tokio::sync::Notify;

/// The least time between two fsyncs of the position file.
const POSITION_WRITE_INTERVAL: Duration = Duration::from_millis(300);

pub struct RuntimeRecord {
    runtime_file: RuntimeFile<4>,
    /// `None` if the state directory is not writable.
    position_file: Option<Arc<RuntimeFile<4>>>,
    written: Arc<WrittenValues>,
}

/// What this process has last written to the runtime file. It changes with each commit, for which a
/// `watch` channel would take nine locks.
#[derive(Default)]
struct WrittenValues {
    values: Mutex<Option<[u64; 4]>>,
    change_signal: Notify,
}

impl RuntimeRecord {
    pub fn open(config: &NodeConfig, secrets: &NodeSecrets) -> io::Result<Self> {
        let position_file = RuntimeFile::open_durable(config, secrets).map(Arc::new);
        Ok(Self {
            runtime_file: RuntimeFile::open(config, secrets, "node")?,
            position_file: position_file.inspect_err(log_position_error).ok(),
            written: Arc::default(),
        })
    }

    pub fn read_history(&self) -> Option<DiskHistory> {
        read_history(&self.runtime_file)
    }

    pub fn read_durable_history(&self) -> Option<DiskHistory> {
        read_history(self.position_file.as_ref()?)
    }

    pub fn read_position_birth_time_ns(&self) -> Option<u64> {
        self.position_file.as_ref()?.read_birth_time_ns()
    }

    pub fn read_loss_number(&self) -> u32 {
        let files = std::iter::once(&self.runtime_file).chain(self.position_file.as_deref());
        let numbers = files.filter_map(|file| Some(file.read_values()?[3] as u32));
        numbers.max().unwrap_or(0)
    }

    pub fn write_history(&self, history: DiskHistory, loss_number: u32) -> io::Result<()> {
        let values = [
            history.incarnation.0,
            history.boot_id,
            history.position.0,
            loss_number.into(),
        ];
        *self.written.lock_values() = Some(values);
        self.written.change_signal.notify_one();
        self.runtime_file.write_values(values)
    }

    /// Returns a task that keeps the position file up to date. No vote waits for it.
    pub fn create_position_task(&self) -> impl Future<Output = ()> + use<> {
        let (file, written) = (self.position_file.clone(), Arc::clone(&self.written));
        async move {
            let mut has_logged_error = false;
            while let Some(file) = file.clone() {
                written.change_signal.notified().await;
                let values = written.lock_values().expect("a change sets it");
                let write = tokio::task::spawn_blocking(move || file.write_durable_values(values));
                if let Ok(Err(error)) = write.await {
                    written.change_signal.notify_one();
                    if !std::mem::replace(&mut has_logged_error, true) {
                        log_position_error(&error);
                    }
                }
                tokio::time::sleep(POSITION_WRITE_INTERVAL).await;
            }
        }
    }

    /// Brings the position file up to date at a clean stop.
    pub fn flush_position(&self) {
        let values = *self.written.lock_values();
        if let (Some(file), Some(values)) = (&self.position_file, values)
            && let Err(error) = file.write_durable_values(values)
        {
            log_position_error(&error);
        }
    }
}

impl WrittenValues {
    fn lock_values(&self) -> MutexGuard<'_, Option<[u64; 4]>> {
        self.values.lock().expect("no holder of the lock panics")
    }
}

fn read_history(file: &RuntimeFile<4>) -> Option<DiskHistory> {
    let [incarnation, boot_id, position, _] = file.read_values()?;
    Some(DiskHistory {
        incarnation: Incarnation(incarnation),
        boot_id,
        position: LogPosition(position),
    })
}

fn log_position_error(error: &io::Error) {
    tracing::warn!(%error, "cannot write the position file, so after a reboot only other nodes can detect a restored data_directory; set a writable state_directory");
}

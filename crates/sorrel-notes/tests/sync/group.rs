//! Three devices, their notes directories and their cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use bytesize::ByteSize;
use sorrel::cluster::{ClusterOptions, LocalCluster};
use sorrel_client::{Client, ClientOptions, DeviceConfig};
use tempfile::TempDir;
use tokio::runtime::Runtime;

pub const MAILBOX_QUOTA_BYTES: usize = 4 << 20;

pub struct Group {
    pub devices: [Device; 3],
    cluster: LocalCluster,
    pub runtime: Runtime,
    pub directory: TempDir,
}

impl Group {
    pub fn start() -> Self {
        let (runtime, directory) = (Runtime::new().unwrap(), TempDir::new().unwrap());
        let devices = ["phone", "laptop", "tablet"].map(|name| Device::new(directory.path(), name));
        let mut options = ClusterOptions::new(std::env::current_exe().unwrap());
        options.mailbox_quota = Some(ByteSize(MAILBOX_QUOTA_BYTES as u64));
        let cluster = LocalCluster::start(directory.path().join("cluster"), options);
        let cluster = runtime.block_on(cluster).unwrap();
        let group = Self {
            devices,
            cluster,
            runtime,
            directory,
        };
        group.create_devices();
        group.converge();
        group
    }

    /// Creates a new group, and the notes directories that do not exist.
    pub fn create_devices(&self) {
        let [founder, others @ ..] = &self.devices;
        fs::create_dir_all(&founder.notes).unwrap();
        let (config, options) = (DeviceConfig::default(), ClientOptions::default());
        self.runtime.block_on(async {
            let creation = Client::create(&founder.device, self.cluster.get_url(), config, options);
            creation.await.unwrap().close().await;
            for device in others {
                self.add_device(device).await.unwrap();
            }
        });
    }

    /// The first device adds `device`, and uploads the history that fits its mailbox.
    pub async fn add_device(&self, device: &Device) -> anyhow::Result<()> {
        let (url, options) = (self.cluster.get_url(), ClientOptions::default);
        let founder = Client::open(&self.devices[0].device, options()).await?;
        let client = Client::link(&device.device, url, DeviceConfig::default(), options()).await?;
        let link_code = client.get_link_code().unwrap();
        client.close().await;
        founder.add_device(link_code).await?;
        founder.flush().await?;
        founder.close().await;
        Ok(fs::create_dir_all(&device.notes)?)
    }

    /// Syncs every device twice, and returns the notes, which must be the same on all.
    pub fn converge(&self) -> BTreeMap<String, String> {
        (self.devices.iter().chain(&self.devices)).for_each(Device::sync_notes);
        let [notes, others @ ..] = self.devices.each_ref().map(Device::read_notes);
        assert_eq!([&notes; 2], others.each_ref());
        notes
    }

    /// Syncs until every device has acknowledged every change, and then prunes `devices`.
    pub fn prune_devices(&self, devices: &[&Device]) {
        self.converge();
        self.converge();
        self.runtime.block_on(async {
            for device in devices {
                let opening = Client::open(&device.device, ClientOptions::default());
                let client = opening.await.unwrap();
                let last_entry = client.read_inbox(None, 100).await.unwrap().pop();
                let pruning = client.prune(last_entry.map(|entry| entry.cursor));
                assert!(pruning.await.unwrap() > 0);
                client.close().await;
            }
        });
    }

    pub fn assert_converges_to(&self, expected: &[(&str, &str)]) {
        let expected = expected
            .iter()
            .map(|&(path, text)| (path.into(), text.into()));
        assert_eq!(self.converge(), expected.collect());
    }
}

pub struct Device {
    pub device: PathBuf,
    pub notes: PathBuf,
}

impl Device {
    pub fn new(directory: &Path, name: &str) -> Self {
        Self {
            device: directory.join(name),
            notes: directory.join(format!("{name}-notes")),
        }
    }

    pub fn build_command(&self) -> Command {
        self.build_command_with_settle_time("0s")
    }

    pub fn build_command_with_settle_time(&self, settle_time: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_sorrel-notes"));
        command.arg("--device").arg(&self.device);
        command.arg("--notes").arg(&self.notes);
        command.args(["--settle-time", settle_time]);
        command
    }

    pub fn sync_notes(&self) {
        self.sync_with_arguments(&[]);
    }

    pub fn sync_with_arguments(&self, arguments: &[&str]) {
        let Output { status, stderr, .. } = self.build_command().args(arguments).output().unwrap();
        assert!(status.success(), "{}", String::from_utf8_lossy(&stderr));
    }

    /// Returns whether the run succeeded, and standard error.
    pub fn try_sync(&self) -> (bool, String) {
        let Output { status, stderr, .. } = self.build_command().output().unwrap();
        assert!(matches!(status.code(), Some(0 | 1)), "{status}");
        (status.success(), String::from_utf8(stderr).unwrap())
    }

    /// Returns standard error.
    pub fn sync_with_failure(&self) -> String {
        let (is_success, errors) = self.try_sync();
        assert!(!is_success, "{errors}");
        errors
    }

    pub fn write_note(&self, path: &str, content: &str) {
        let path = self.notes.join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, content).unwrap();
    }

    /// Returns the versions of `path` in the trash.
    pub fn read_trash(&self, path: &str) -> BTreeSet<String> {
        let files = sorrel_fixtures::read_files(&self.notes.join(".sorrel-notes/trash"));
        (files.into_iter())
            .filter(|(file, _)| file.iter().skip(1).eq(Path::new(path)))
            .map(|(_, content)| String::from_utf8(content).unwrap())
            .collect()
    }

    pub fn read_notes(&self) -> BTreeMap<String, String> {
        let entries = walkdir::WalkDir::new(&self.notes).into_iter();
        (entries.filter_entry(|entry| !entry.file_name().to_str().unwrap().starts_with('.')))
            .map(Result::unwrap)
            .filter(|entry| entry.file_type().is_file())
            .map(|entry| {
                let path = entry.path().strip_prefix(&self.notes).unwrap();
                (
                    path.to_str().unwrap().into(),
                    fs::read_to_string(entry.path()).unwrap(),
                )
            })
            .collect()
    }
}

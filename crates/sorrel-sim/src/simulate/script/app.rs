//! Operations of the app: roster changes, sends and pruning.

use bytes::Bytes;
use rand::RngExt;
use sorrel_sync::{Device, DeviceError};

use crate::simulate::driver::{SimulatedDevice, read_roster};
use crate::simulate::oracle::{BlobId, DeviceHandle};
use crate::simulate::simulation::{ProcessId, ScheduledEvent, Simulation};
use crate::workload::generate_payload;

impl Simulation {
    /// Creates the group, with all members online, and runs until it has converged.
    pub fn create_group<const SIZE: usize>(&mut self) -> [DeviceHandle; SIZE] {
        let members = self.create_sized_group(SIZE);
        members.try_into().expect("the group has SIZE members")
    }

    /// Like [`Self::create_group`], for a size that is chosen at run time.
    pub fn create_sized_group(&mut self, group_size: usize) -> Vec<DeviceHandle> {
        assert!(self.hosts.is_empty(), "a simulation has one group");
        let founder = self.install_device(Device::create);
        let mut members = vec![founder];
        members.extend((1..group_size).map(|_| self.add_device(founder)));
        self.run_until_converged();
        members
    }

    /// Creates an online device, and lets `adder` add it.
    pub fn add_device(&mut self, adder: DeviceHandle) -> DeviceHandle {
        let result = self.try_add_device(adder);
        self.expect_success(result)
    }

    /// Like [`Self::add_device`]. If the add fails, the new device is destroyed.
    pub fn try_add_device(&mut self, adder: DeviceHandle) -> Result<DeviceHandle, DeviceError> {
        let device = self.install_device(Device::link);
        let link_code = self.hosts[device.0].processes[0].device.get_link_code();
        self.log(format_args!("{adder:?} adds {device:?}"));
        let result = self.call_device(
            adder,
            |adder| adder.add_device(&link_code),
            |simulation, _| simulation.oracle.record_add(adder, device),
        );
        if result.is_err() {
            self.destroy(device);
        }
        self.events.schedule(
            self.config.release_after,
            ScheduledEvent::RepairTimeout(device),
        );
        result.map(|()| device)
    }

    /// Lets `remover` remove `device`, which keeps running.
    pub fn remove_device(&mut self, remover: DeviceHandle, device: DeviceHandle) {
        let result = self.try_remove_device(remover, device);
        self.expect_success(result);
    }

    /// Like [`Self::remove_device`].
    pub fn try_remove_device(
        &mut self,
        remover: DeviceHandle,
        device: DeviceHandle,
    ) -> Result<(), DeviceError> {
        let device_id = self.oracle.get_device_id(device);
        self.log(format_args!("{remover:?} removes {device:?}"));
        self.call_device(
            remover,
            |remover| remover.remove_device(device_id),
            |simulation, ()| simulation.oracle.record_removal(remover, device),
        )
    }

    /// Commits a blob to the outbox of `sender`. Virtual time does not advance.
    pub fn send_blob(&mut self, sender: DeviceHandle, data: &[u8]) -> BlobId {
        let result = self.try_send_blob(sender, data);
        self.expect_success(result)
    }

    /// Sends `blob_count` blobs of `blob_bytes` random bytes each.
    pub fn send_blobs(
        &mut self,
        sender: DeviceHandle,
        blob_count: usize,
        blob_bytes: u32,
    ) -> Vec<BlobId> {
        let send_blob = |_| {
            let data = generate_payload(self.rng.random(), blob_bytes);
            self.send_blob(sender, &data)
        };
        (0..blob_count).map(send_blob).collect()
    }

    /// Like [`Self::send_blob`].
    pub fn try_send_blob(
        &mut self,
        sender: DeviceHandle,
        data: &[u8],
    ) -> Result<BlobId, DeviceError> {
        let key = format!("{:032x}", self.rng.random::<u128>());
        let send = |device: &mut SimulatedDevice| {
            let seq = device.send(Some(&key), Bytes::copy_from_slice(data))?.seq;
            let record_id = device.get_blob_record_id(seq)?;
            Ok((
                seq,
                record_id.expect("the blob is queued"),
                read_roster(device),
            ))
        };
        self.call_device(sender, send, |simulation, (seq, record_id, roster)| {
            let blob = (simulation.oracle).record_send(sender, seq, record_id, data, roster);
            let blob_bytes = data.len();
            simulation.log(format_args!(
                "{sender:?} sends {blob:?} seq={seq} blob_bytes={blob_bytes}"
            ));
            blob
        })
    }

    /// Lets the app of `device` prune all that it has read. Returns the number of deleted records.
    pub fn prune(&mut self, device: DeviceHandle) -> u64 {
        let result = self.try_prune(device);
        self.expect_success(result)
    }

    /// Like [`Self::prune`].
    pub fn try_prune(&mut self, device: DeviceHandle) -> Result<u64, DeviceError> {
        self.oracle.record_recovered_blobs(device);
        let cursor = self.oracle.get_app(device).cursor;
        let check_pruning = |simulation: &mut Self, record_count| {
            simulation.log(format_args!(
                "{device:?} prunes record_count={record_count}"
            ));
            if record_count > 0 {
                let result = simulation.oracle.check_pruning(device);
                simulation.enforce(result);
            }
            record_count
        };
        self.call_device(device, |device| device.prune(cursor), check_pruning)
    }

    /// Commits `operation` in a random process of `device`, and passes its result to `record`
    /// before the process transmits anything.
    pub(super) fn call_device<T, R>(
        &mut self,
        device: DeviceHandle,
        operation: impl FnOnce(&mut SimulatedDevice) -> Result<T, DeviceError>,
        record: impl FnOnce(&mut Self, T) -> R,
    ) -> Result<R, DeviceError> {
        let process_count = self.hosts[device.0].processes.len();
        assert!(process_count > 0, "{device:?} is destroyed");
        let index = self.rng.random_range(0..process_count);
        let process_id = ProcessId { device, index };
        let result = self.commit_operation(process_id, operation);
        if let Err(error) = &result {
            self.log(format_args!("{process_id} refuses the operation: {error}"));
        }
        let result = result.map(|value| record(self, value));
        self.step_process(process_id);
        result
    }

    #[track_caller]
    pub(super) fn expect_success<T>(&self, result: Result<T, DeviceError>) -> T {
        match result {
            Ok(value) => value,
            Err(error) => self.fail(error),
        }
    }
}

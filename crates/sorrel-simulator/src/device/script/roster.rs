//! Operations of the app that change the roster.

use sorrel_sync::{ChangeId, Device, DeviceError, DeviceId, LinkCode, Rejection};

use crate::device::driver::SimulatedDevice;
use crate::device::enrolment::add_to_new_group;
use crate::device::oracle::{DeviceHandle, RosterRequest};
use crate::device::simulation::{Presence, Simulation};

impl Simulation {
    /// Creates the group, with all members online, and runs until it has converged.
    pub fn create_group<const SIZE: usize>(&mut self) -> [DeviceHandle; SIZE] {
        let members = self.create_sized_group(SIZE);
        members.try_into().expect("the group has SIZE members")
    }

    /// Creates a group of one. Virtual time does not advance, so that device has never synced.
    pub fn create_founder(&mut self) -> DeviceHandle {
        assert!(self.hosts.is_empty(), "a simulation has one group");
        self.install_device(Device::create)
    }

    /// Like [`Self::create_group`], for a size that is chosen at run time.
    pub fn create_sized_group(&mut self, group_size: usize) -> Vec<DeviceHandle> {
        let founder = self.create_founder();
        let mut members = vec![founder];
        // Members that followed each addition would exchange heads in every epoch.
        members.extend((1..group_size).map(|_| self.add_dormant_device(founder)));
        self.set_presences(&members, Presence::Online);
        self.run_until_converged();
        members
    }

    /// Creates an online device that waits to be added.
    pub fn link_device(&mut self) -> (DeviceHandle, LinkCode) {
        let device = self.install_device(Device::link);
        let link_code = self.hosts[device.0].processes[0].device.get_link_code();
        (device, link_code.expect("a new device has a link code"))
    }

    /// Creates an online device, and runs until `adder` has added it.
    #[track_caller]
    pub fn add_device(&mut self, adder: DeviceHandle) -> DeviceHandle {
        let (device, link_code) = self.link_device();
        let request = self.request_addition(adder, &link_code, true);
        self.commit_change(adder, request);
        device
    }

    /// Like [`Self::add_device`], for a device that is asleep and has never connected.
    #[track_caller]
    pub fn add_dormant_device(&mut self, adder: DeviceHandle) -> DeviceHandle {
        let (device, link_code) = self.link_device();
        self.set_presence(device, Presence::Asleep);
        let request = self.request_addition(adder, &link_code, true);
        self.commit_change(adder, request);
        device
    }

    /// Runs an unforced removal of `device`, which keeps running, and returns its result.
    #[track_caller]
    pub fn remove_device(
        &mut self,
        remover: DeviceHandle,
        device: DeviceHandle,
    ) -> Result<(), Rejection> {
        let request = self.request_removal(remover, self.get_device_id(device), false);
        self.wait_for_change(remover, self.expect_success(request))
    }

    /// Runs until `remover` has removed `device` by force.
    #[track_caller]
    pub fn force_removal(&mut self, remover: DeviceHandle, device: DeviceHandle) {
        let request = self.request_removal(remover, self.get_device_id(device), true);
        self.commit_change(remover, request);
    }

    /// Commits a pending addition. Virtual time does not advance.
    pub fn request_addition(
        &mut self,
        adder: DeviceHandle,
        link_code: &LinkCode,
        may_change_roster: bool,
    ) -> Result<ChangeId, DeviceError> {
        let request = RosterRequest::Add { may_change_roster };
        self.request_change(adder, (request, link_code.get_device_id()), |device| {
            device.add_device(link_code, may_change_roster)
        })
    }

    /// Commits a pending removal. Virtual time does not advance.
    pub fn request_removal(
        &mut self,
        remover: DeviceHandle,
        device_id: DeviceId,
        is_forced: bool,
    ) -> Result<ChangeId, DeviceError> {
        let request = RosterRequest::Remove { is_forced };
        self.log(
            "op",
            format_args!("{remover:?} requests {:?}", (&request, device_id)),
        );
        // An abandonment is committed, so the oracle must know of it before the device runs.
        let remove = |device: &mut SimulatedDevice| match device.remove_device(device_id, is_forced)
        {
            Err(error @ DeviceError::NotRemoved { .. }) => Ok(Err(error)),
            result => result.map(Ok),
        };
        let is_own_id = device_id == self.get_device_id(remover);
        (self.oracle).set_removing_own_id(remover, is_forced && is_own_id);
        let result = self.call_device(remover, remove, |simulation, result| {
            match result {
                Ok(change_id) => simulation.record_change(remover, change_id, (request, device_id)),
                Err(_) => simulation.oracle.record_abandonment(remover, device_id),
            }
            result
        });
        self.oracle.set_removing_own_id(remover, false);
        result?
    }

    /// Commits a pending departure of `device`. Virtual time does not advance.
    pub fn request_departure(
        &mut self,
        device: DeviceHandle,
        is_forced: bool,
    ) -> Result<ChangeId, DeviceError> {
        let request = RosterRequest::Remove { is_forced };
        self.request_change(device, (request, self.get_device_id(device)), |device| {
            device.leave_group(is_forced)
        })
    }

    /// Founds another group on the same relay, and returns the result of adding `link_code` to it.
    /// Virtual time does not advance, and the oracle does not see that group.
    pub fn add_to_other_group(&mut self, link_code: &LinkCode) -> Result<(), Rejection> {
        let (config, start) = (self.build_runtime_config(), self.read_clock(0));
        let result = add_to_new_group(self.relay.get_model_mut(), config, start, link_code);
        result.unwrap_or_else(|error| self.fail(error))
    }

    /// Runs until the app of `device` has the result of `change_id`.
    #[track_caller]
    pub fn wait_for_change(
        &mut self,
        device: DeviceHandle,
        change_id: ChangeId,
    ) -> Result<(), Rejection> {
        self.run_until(|simulation| simulation.get_change_result(device, change_id).is_some());
        let result = self.get_change_result(device, change_id);
        result.expect("the change has finished")
    }

    #[track_caller]
    fn commit_change(&mut self, device: DeviceHandle, request: Result<ChangeId, DeviceError>) {
        if let Err(rejection) = self.wait_for_change(device, self.expect_success(request)) {
            self.fail(format_args!("{device:?} has rejection={rejection:?}"));
        }
    }

    fn request_change(
        &mut self,
        device: DeviceHandle,
        request: (RosterRequest, DeviceId),
        operation: impl FnOnce(&mut SimulatedDevice) -> Result<ChangeId, DeviceError>,
    ) -> Result<ChangeId, DeviceError> {
        self.log("op", format_args!("{device:?} requests {request:?}"));
        self.call_device(device, operation, |simulation, change_id| {
            simulation.record_change(device, change_id, request);
            change_id
        })
    }

    fn record_change(
        &mut self,
        device: DeviceHandle,
        change_id: ChangeId,
        request: (RosterRequest, DeviceId),
    ) {
        self.log("op", format_args!("{device:?} has pending {change_id:?}"));
        let result = self.oracle.check_request(device, change_id, request);
        self.enforce(result);
    }
}

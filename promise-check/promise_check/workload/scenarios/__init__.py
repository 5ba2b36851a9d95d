"""The life of one group each. The runner then makes the remaining devices converge."""

from collections.abc import Awaitable, Callable

from ..group import Group
from . import copies, custody, delivery, directory, roster

Scenario = Callable[[Group], Awaitable[None]]

SCENARIOS: dict[str, Scenario] = {
    "crashes": delivery.run_crashes,
    "absent_sender": delivery.run_absent_sender,
    "flood": delivery.run_flood,
    "pruning": delivery.run_pruning,
    "input_limits": delivery.run_input_limits,
    "largest_blob": delivery.run_largest_blob,
    "one_shot_commands": directory.run_one_shot_commands,
    "stopped_process": directory.run_stopped_process,
    "device_files": directory.run_device_files,
    "eviction": custody.run_eviction,
    "single_holder": custody.run_single_holder,
    "partial_holder": custody.run_partial_holder,
    "alternating_repair": custody.run_alternating_repair,
    "quota_refusal": custody.run_quota_refusal,
    "quota_eviction": custody.run_quota_eviction,
    "membership": roster.run_membership,
    "offline_membership": roster.run_offline_membership,
    "concurrent_changes": roster.run_concurrent_changes,
    "holder_replacement": roster.run_holder_replacement,
    "changes_over_quota": roster.run_changes_over_quota,
    "lost_adder": roster.run_lost_adder,
    "lost_history": roster.run_lost_history,
    "removal_by_new_device": roster.run_removal_by_new_device,
    "restore_after_additions": copies.run_restore_after_additions,
    "restore": copies.run_restore,
    "clone": copies.run_clone,
    "backup_before_joining": copies.run_backup_before_joining,
    "backup_without_members": copies.run_backup_without_members,
    "stale_backup": copies.run_stale_backup,
}
VOLUME_SCENARIOS: dict[str, Scenario] = {"device_disk_faults": delivery.run_device_disk_faults}
OPTIONAL_SCENARIOS: dict[str, Scenario] = {"large_group": delivery.run_large_group}

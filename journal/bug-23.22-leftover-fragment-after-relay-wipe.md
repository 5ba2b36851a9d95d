# Bug 23.22: a device keeps one fragment after relay data loss

Not diagnosed, and without a scripted test. At commit e3d87446 with 81533ce6 cherry-picked, `sorrel-sim simulate --profile relay-wipe --seed 96015501` ends with `leftover fragments: device0 has entry_count=1`. That was 1 of 16,000 seeds. The run reported no missing blob before that check.

`schedules::deletes_leftover_fragments_in_groups_with_copies` covers earlier causes of the same message.

# 32.12 Replacing or removing machines skews the pods' zones for good

**Found by** a model that ran large clusters of 0.4.0 as processes.

**Symptom.** After 30 of 60 machines were replaced in their zones, the pods had 13/6/12 and 7/14/8 nodes per zone. After one pod lost ten nodes of a zone, one node held 111 shards.

**Cause.** An added node went to the smallest pod, and only sizes were ever leveled.

**Fix.** It goes to the pod with the smallest shares of its zone and of all nodes. Two pods swap nodes while their surpluses of a zone differ by more than two, or one lacks a zone of which the other has two.
The first map is unchanged, because nodes of every release derive it from the configuration.

**Cost.** A swap exchanges all shards of two nodes. A skewed cluster makes its swaps after the upgrade.

**Tests.** `keeps_the_mix_of_zones_while_every_machine_is_replaced`, `restores_the_mix_of_zones_after_one_pod_has_lost_a_zone`, and `test_sends_survive_a_zone_loss_after_machines_were_replaced`.

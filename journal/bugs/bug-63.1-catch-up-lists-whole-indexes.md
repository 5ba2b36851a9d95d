# 63.1 A catch-up lists whole indexes

**Found by** a model, in the metrics of a run on 30 machines.

**Symptom.** After a zone had been silent for five minutes at 40,000 sends/s, the nodes listed up to 6 million index entries a second for over 80 s, and the returning ones were saturated. Nothing was lost.

**Causes.** The lists of missed changes overflowed, and lacked the half second before the absence was noticed. The catch-up took all idle time, and peers waited only 60 s for it.

**Fix and cost.** [The decision](../decisions/zone-outage.md#the-catch-up) has each change. A node keeps up to 250 MB for absent peers instead of 125, and always the cell IDs of the last second. A busy node regains a missed cell later.

**Tests.** `lists_five_minutes_of_the_peak_and_frees_every_entry`, `returning_replica_lists_no_index_for_the_writes_before_its_absence_was_noticed`, `busy_node_catches_up_at_about_the_rate_of_live_appends` and
`peers_list_no_index_during_a_catch_up_of_over_a_minute`, all in `sorrel-relay`.

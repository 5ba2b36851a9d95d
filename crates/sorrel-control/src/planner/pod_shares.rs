//! Chooses the pod of each shard.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use sorrel_relay::map::{PodId, find_most_common};

/// A shard changes pods only by moving all its replicas, so a pod's shards per node may be this far
/// above or below the cluster's. That covers one added or dead node in a pod of the default size.
const TOLERANCE: f64 = 0.04;

/// Returns the pod of each shard, given the pods of those of its replicas that may stay, and the
/// number of nodes in each pod. `pod_sizes` is not empty.
///
/// A shard stays with most of its replicas, unless that pod has too many shards. Then those leave
/// that have replicas in the emptiest pod already, so a move that has begun continues.
pub fn assign_shards(
    replica_pods: &[Vec<PodId>],
    pod_sizes: &BTreeMap<PodId, usize>,
) -> Vec<PodId> {
    let mut shares: BTreeMap<PodId, Share> = (pod_sizes.iter())
        .map(|(pod, size)| (*pod, Share::new(*size)))
        .collect();
    let mut homeless = Vec::new();
    for (shard, pods) in replica_pods.iter().enumerate() {
        match find_most_common(pods.iter().copied()).and_then(|pod| shares.get_mut(&pod)) {
            Some(share) => share.shards.push(shard),
            None => homeless.push(shard),
        }
    }
    let mean_load = replica_pods.len() as f64 / pod_sizes.values().sum::<usize>() as f64;
    loop {
        // Each is judged by its load after the move, so that no later move undoes it.
        let (to, to_load) = find_extreme(&shares, |share| -share.compute_load(1.0));
        let (from, from_load) = find_extreme(&shares, |share| share.compute_load(0.0));
        let is_uneven =
            |share: &Share| (share.compute_load(0.0) / mean_load - 1.0).abs() > TOLERANCE;
        let shard = match homeless.pop() {
            Some(shard) => shard,
            None if -to_load < from_load && shares.values().any(is_uneven) => {
                let shards = &mut shares.get_mut(&from).expect("from is a key").shards;
                let count_in = |shard: usize, pod| {
                    let pods = replica_pods[shard].iter();
                    pods.filter(|other| **other == pod).count()
                };
                let best = (shards.iter().enumerate()).min_by_key(|(_, shard)| {
                    (Reverse(count_in(**shard, to)), count_in(**shard, from))
                });
                shards.remove(best.expect("a pod with load has shards").0)
            }
            None => break,
        };
        shares.get_mut(&to).expect("to is a key").shards.push(shard);
    }
    let mut shard_pods = vec![PodId::default(); replica_pods.len()];
    for (pod, share) in shares {
        (share.shards.into_iter()).for_each(|shard| shard_pods[shard] = pod);
    }
    shard_pods
}

struct Share {
    node_count: usize,
    shards: Vec<usize>,
}

impl Share {
    fn new(node_count: usize) -> Self {
        let shards = Vec::new();
        Self { node_count, shards }
    }

    /// Returns the shards per node with `added_count` more shards.
    fn compute_load(&self, added_count: f64) -> f64 {
        (self.shards.len() as f64 + added_count) / self.node_count as f64
    }
}

/// Returns the pod with the highest `score`, and that score.
fn find_extreme(shares: &BTreeMap<PodId, Share>, score: impl Fn(&Share) -> f64) -> (PodId, f64) {
    let scores = shares.iter().map(|(pod, share)| (*pod, score(share)));
    (scores.max_by(|left, right| left.1.total_cmp(&right.1))).expect("there is a pod")
}

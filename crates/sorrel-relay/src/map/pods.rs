//! Divides the nodes into pods. A shard's replicas are in one pod, so most links stay within one.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use sorrel_wire::frame::NodeId;

use super::ClusterMap;

/// Most pods of a cluster. A node has a link into each, so this bounds its links.
pub const MAX_POD_COUNT: usize = 64;

/// Names a pod.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(transparent)]
pub struct PodId(pub u16);

/// Two pods of equal size may differ by this many nodes of one zone.
const MAX_ZONE_GAP: i64 = 2;

type Pod = (PodId, Vec<Member>);

#[derive(Clone, Copy)]
struct Member {
    node_id: NodeId,
    /// An index into the list of zone sizes.
    zone: usize,
    shard_count: usize,
}

impl ClusterMap {
    /// Returns the number of nodes that a pod aims for.
    pub fn get_pod_size(&self) -> usize {
        self.pod_size
    }

    /// Returns the most active nodes that one pod has once the planner is done.
    pub fn get_max_pod_size(&self) -> usize {
        self.pod_size.saturating_add(self.pod_size / 2)
    }

    /// Returns the pod that each active node other than `excluded_ids` should be in.
    ///
    /// A node that changes pods exchanges all its shards, so the result keeps the current pods
    /// while their sizes and their mix of zones are within limits, and otherwise moves the nodes with
    /// the fewest shards. No node enters or leaves one of `failed_pods`.
    pub fn plan_pods(
        &self,
        excluded_ids: &BTreeSet<NodeId>,
        failed_pods: &BTreeSet<PodId>,
    ) -> BTreeMap<NodeId, PodId> {
        let shard_counts = self.count_replicas();
        let mut pods: BTreeMap<PodId, Vec<Member>> = BTreeMap::new();
        let mut assignment = BTreeMap::new();
        let mut unassigned = Vec::new();
        let mut zone_indexes = BTreeMap::new();
        let mut zone_sizes = Vec::new();
        for (node_id, node) in self.list_nodes() {
            if !node.is_active() || excluded_ids.contains(&node_id) {
                continue;
            }
            let members = match node.pod {
                Some(pod) if failed_pods.contains(&pod) => {
                    assignment.insert(node_id, pod);
                    continue;
                }
                Some(pod) => pods.entry(pod).or_default(),
                None => &mut unassigned,
            };
            let zone = *zone_indexes.entry(&node.zone).or_insert(zone_sizes.len());
            zone_sizes.resize(zone_indexes.len(), 0);
            zone_sizes[zone] += 1;
            members.push(Member {
                node_id,
                zone,
                shard_count: shard_counts.get(&node_id).copied().unwrap_or(0),
            });
        }

        let previous_count = pods.len();
        let pod_count = self.select_pod_count(zone_sizes.iter().sum(), previous_count);
        while pods.len() > pod_count {
            let smallest = pods
                .iter()
                .min_by_key(|(id, pod)| (pod.len(), Reverse(**id)));
            let smallest_id = *smallest.expect("pods is not empty").0;
            unassigned.extend(pods.remove(&smallest_id).into_iter().flatten());
        }
        // An ID that draining nodes still have would add them to the new pod.
        let used_ids: BTreeSet<_> = self.list_nodes().filter_map(|(_, node)| node.pod).collect();
        let free_ids = (0..).map(PodId).filter(|id| !used_ids.contains(id));
        pods.extend(
            free_ids
                .take(pod_count - pods.len())
                .map(|id| (id, Vec::new())),
        );

        let mut pods = Vec::from_iter(pods);
        if pod_count <= previous_count {
            (unassigned.drain(..)).for_each(|member| add_member(&mut pods, member, &zone_sizes));
        }
        loop {
            pods.sort_by_key(|(id, members)| (members.len(), *id));
            let ((_, smallest), others) = pods.split_first_mut().expect("pod_count is at least 1");
            let source = match others.last_mut() {
                _ if !unassigned.is_empty() => &mut unassigned,
                Some((_, largest)) if self.needs_leveling(smallest.len(), largest.len()) => largest,
                _ => break,
            };
            smallest.push(take_member(source, smallest, &zone_sizes));
        }
        // The first map must stay the one that every release derives from the configuration.
        while previous_count > 0 && swap_members(&mut pods, &zone_sizes) {}
        for (pod, members) in pods {
            assignment.extend(members.iter().map(|member| (member.node_id, pod)));
        }
        assignment
    }

    fn get_min_pod_size(&self) -> usize {
        (self.pod_size / 2).max(self.replication_factor)
    }

    fn select_pod_count(&self, node_count: usize, current_count: usize) -> usize {
        let max_count = (node_count / self.get_min_pod_size())
            .min(self.layout.get_shard_count())
            .clamp(1, MAX_POD_COUNT);
        let min_count = node_count.div_ceil(self.get_max_pod_size()).max(1);
        match min_count {
            _ if (min_count..=max_count).contains(&current_count) => current_count,
            1 => 1,
            _ => node_count.div_ceil(self.pod_size).min(max_count),
        }
    }

    /// A node of a small pod has several links into each large one, so sizes must stay close.
    fn needs_leveling(&self, smallest_size: usize, largest_size: usize) -> bool {
        largest_size > smallest_size + 1
            && (largest_size > smallest_size + self.pod_size / 4
                || smallest_size < self.get_min_pod_size()
                || largest_size > self.get_max_pod_size())
    }
}

/// Adds `member` to the pod that lacks its zone most, and is smallest.
fn add_member(pods: &mut [Pod], member: Member, zone_sizes: &[usize]) {
    let node_count: usize = zone_sizes.iter().sum();
    let best = pods.iter_mut().min_by_key(|(_, members)| {
        let peers = members.iter().filter(|other| other.zone == member.zone);
        // The sum of the pod's shares of that zone and of all nodes, with a common denominator.
        peers.count() * node_count + members.len() * zone_sizes[member.zone]
    });
    best.expect("there is a pod").1.push(member);
}

/// Exchanges two nodes of different pods and zones if a pod lacks a zone, and returns whether it did.
///
/// Each swap lowers the sum of the squared surpluses, so repeated calls end.
fn swap_members(pods: &mut [Pod], zone_sizes: &[usize]) -> bool {
    let node_count = zone_sizes.iter().sum::<usize>() as i64;
    let counts =
        Vec::from_iter((pods.iter()).map(|(_, members)| count_by_zone(members, zone_sizes)));
    // The nodes of the zone in the pod beyond its share of the pod, times `node_count`.
    let get_surplus = |pod: usize, zone: usize| {
        counts[pod][zone] as i64 * node_count - (pods[pod].1.len() * zone_sizes[zone]) as i64
    };
    let find_swap = |zone: usize| {
        let to =
            (0..pods.len()).min_by_key(|pod| (counts[*pod][zone] > 0, get_surplus(*pod, zone)))?;
        let from = (0..pods.len()).max_by_key(|pod| get_surplus(*pod, zone))?;
        let get_gap = |zone| get_surplus(from, zone) - get_surplus(to, zone);
        let is_missing = counts[to][zone] == 0 && counts[from][zone] > 1;
        if !is_missing && get_gap(zone) <= MAX_ZONE_GAP * node_count {
            return None;
        }
        let returned_zone =
            (pods[to].1.iter().map(|member| member.zone)).min_by_key(|zone| get_gap(*zone))?;
        (get_gap(zone) - get_gap(returned_zone) > 2 * node_count)
            .then_some([(from, zone), (to, returned_zone)])
    };
    let Some(swap) = (0..zone_sizes.len()).find_map(find_swap) else {
        return false;
    };
    let [first, second] = swap.map(|(pod, zone)| {
        let members = &mut pods[pod].1;
        let indexes = (0..members.len()).filter(|index| members[*index].zone == zone);
        let index = indexes.min_by_key(|index| members[*index].shard_count);
        members.remove(index.expect("a pod with a surplus has the zone"))
    });
    pods[swap[1].0].1.push(first);
    pods[swap[0].0].1.push(second);
    true
}

fn count_by_zone(members: &[Member], zone_sizes: &[usize]) -> Vec<u64> {
    let mut counts = vec![0; zone_sizes.len()];
    members.iter().for_each(|member| counts[member.zone] += 1);
    counts
}

/// Removes the member of `source` that suits `pod` best: one from the zone of which `pod` has the
/// smallest share, and then one with few shards.
fn take_member(source: &mut Vec<Member>, pod: &[Member], zone_sizes: &[usize]) -> Member {
    let [pod_counts, source_counts] =
        [pod, source].map(|members| count_by_zone(members, zone_sizes));
    let best = source.iter().enumerate().min_by_key(|(_, member)| {
        // In fixed point, and counting half of the candidate, as in Sainte-Laguë apportionment.
        let share = ((2 * pod_counts[member.zone] + 1) << 32) / zone_sizes[member.zone] as u64;
        (
            share,
            Reverse(source_counts[member.zone]),
            member.shard_count,
        )
    });
    source.remove(best.expect("source is not empty").0)
}

//! The copies of a blob arrive together, so group mates are neighbors wherever order is kept.

use foldhash::HashMap;
use itertools::Itertools;
use rayon::prelude::*;

use super::select_best;
use crate::audit::scoring::Guesses;

/// A stream with a greater share of ascending steps is sorted by ID, and would add only noise.
const MAX_ASCENDING_SHARE: f64 = 0.9;

/// Guesses the mailbox that is within `window_size` of the target most often, relative to how often
/// it appears at all.
pub(super) fn guess_mates(
    streams: &[Vec<u32>],
    window_size: usize,
    targets: &[u32],
    mailbox_count: usize,
) -> Guesses {
    let streams: Vec<Vec<u32>> = streams
        .iter()
        .map(|stream| stream.iter().copied().dedup().collect())
        .filter(|stream: &Vec<u32>| !is_sorted(stream))
        .collect();
    let mut occurrences = vec![Vec::new(); mailbox_count];
    for stream in &streams {
        for (index, &mailbox) in stream.iter().enumerate() {
            occurrences[mailbox as usize].push((&stream[..], index));
        }
    }
    let guess_mate = |&target: &u32| {
        let mut weights: HashMap<u32, f32> = HashMap::default();
        for &(stream, index) in &occurrences[target as usize] {
            let start = index.saturating_sub(window_size);
            for (other_index, &neighbor) in stream
                .iter()
                .enumerate()
                .take(index + window_size + 1)
                .skip(start)
            {
                *weights.entry(neighbor).or_default() +=
                    1.0 / (window_size + other_index.abs_diff(index)) as f32;
            }
        }
        let normalize = |(neighbor, weight): (u32, f32)| {
            (
                neighbor,
                weight / (occurrences[neighbor as usize].len() as f32).sqrt(),
            )
        };
        select_best(target, weights.into_iter().map(normalize))
    };
    targets.par_iter().map(guess_mate).collect()
}

fn is_sorted(stream: &[u32]) -> bool {
    let ascending_count = stream
        .array_windows()
        .filter(|[left, right]| left < right)
        .count();
    ascending_count as f64 > MAX_ASCENDING_SHARE * stream.len() as f64
}

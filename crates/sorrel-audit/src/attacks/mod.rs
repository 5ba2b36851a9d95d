//! The attacks. They see the evidence and the targets, never the groups.

mod adjacency;
mod ciphertext;
mod curves;
mod epochs;
mod likelihood;
mod nearest;
mod sequence_numbers;

use std::collections::BTreeMap;

use self::adjacency::Neighborhood;
use self::epochs::Epochs;
use super::evidence::{EntryCounts, Evidence};
use super::scoring::{Guesses, Scorer};

/// Returns the precision of each attack. An attack with variants reports its best one.
pub(super) fn run_attacks(evidence: &Evidence, scorer: &Scorer<'_>) -> BTreeMap<String, f64> {
    let (targets, mailbox_count) = (&scorer.targets[..], scorer.get_mailbox_count());
    let mut results: BTreeMap<&str, (f64, Guesses)> = BTreeMap::new();
    let mut record_guesses = |name, guesses: Guesses| {
        let precision = scorer.compute_precision(&guesses);
        if results.get(name).is_none_or(|best| precision > best.0) {
            results.insert(name, (precision, guesses));
        }
    };
    record_guesses(
        "repeated_ciphertext",
        ciphertext::guess_mates(&evidence.fingerprints, targets),
    );
    for neighborhood in Neighborhood::ALL {
        record_guesses(
            "adjacency",
            adjacency::guess_mates(&evidence.streams, neighborhood, targets, mailbox_count),
        );
        record_guesses(
            "record_adjacency",
            adjacency::guess_mates(
                &evidence.record_streams,
                neighborhood,
                targets,
                mailbox_count,
            ),
        );
    }
    for stream in evidence
        .contexts
        .iter()
        .flat_map(|contexts| sequence_numbers::recover_orders(contexts))
    {
        for neighborhood in Neighborhood::ALL {
            let streams = std::slice::from_ref(&stream);
            record_guesses(
                "sequence_numbers",
                adjacency::guess_mates(streams, neighborhood, targets, mailbox_count),
            );
        }
    }
    let epochs = Epochs::new(&evidence.records, mailbox_count);
    record_guesses("simultaneous_seals", epochs.guess_by_time(targets));
    // Cells are what a dormant device received. With removals, they are what anyone received lately.
    let selectors: [fn(EntryCounts) -> u32; 2] = [
        |counts| counts.cell_count,
        |counts| counts.cell_count + counts.removal_count,
    ];
    let has_removals = (evidence.partitions.iter())
        .flat_map(|partition| partition.counts.values().flatten())
        .any(|counts| counts.removal_count > 0);
    for select_count in selectors.into_iter().take(1 + usize::from(has_removals)) {
        let curves = curves::build_curves(&evidence.partitions, mailbox_count, select_count);
        record_guesses("cell_counts", nearest::guess_by_total(&curves, targets));
        record_guesses(
            "counts_by_file_time",
            nearest::guess_by_curve(&curves, targets),
        );
        record_guesses(
            "counts_by_likelihood",
            likelihood::guess_mates(&curves, targets, |_| Some(0.0)),
        );
        let score_pair = |mailboxes: [u32; 2]| {
            epochs.score_pair(
                mailboxes,
                mailboxes.map(|index| curves[index as usize].total_count),
            )
        };
        record_guesses(
            "counts_in_epoch",
            likelihood::guess_mates(&curves, targets, score_pair),
        );
    }

    // Arrival order covers few mailboxes well, and counts cover all of them poorly.
    let count_results = results
        .iter()
        .filter(|(name, _)| name.contains("counts"))
        .map(|(_, result)| result);
    let combined = count_results.map(|(_, guesses)| {
        let adjacent = (results["adjacency"].1.iter()).zip(&results["record_adjacency"].1);
        let choices = adjacent.zip(guesses);
        scorer.compute_precision(
            &choices
                .map(|((cell, record), similar)| cell.or(*record).or(*similar))
                .collect(),
        )
    });
    let combined = (
        "adjacency_then_counts".to_owned(),
        combined.fold(0.0, f64::max),
    );
    results
        .into_iter()
        .map(|(name, result)| (name.to_owned(), result.0))
        .chain([combined])
        .collect()
}

/// Returns the candidate other than `target` with the highest score. Mailbox indexes are unrelated
/// to groups, so a tie is a random choice.
pub(super) fn select_best(target: u32, scores: impl Iterator<Item = (u32, f32)>) -> Option<u32> {
    let scores = scores.filter(|(candidate, _)| *candidate != target);
    scores
        .max_by(|left, right| left.1.total_cmp(&right.1).then(left.0.cmp(&right.0)))
        .map(|(candidate, _)| candidate)
}

//! The curves of two sleeping group mates are samples of one arrival process. This attack scores a
//! pair by how much more likely its points are as one process than as two. It needs no
//! interpolation, so it uses the exact counts that nearest neighbors blur.

use rayon::prelude::*;

use super::curves::{Curve, Point};
use super::select_best;
use crate::scoring::Guesses;

/// Bins of the arrival model: four per doubling.
const BIN_COUNT: usize = 128;

/// Spread of the logarithm of the ratio of two mates' totals, which their release times cause.
const TOTAL_RATIO_DEVIATION: f32 = 0.45;

/// Log probability of the count in an interval, given a *load*: the interval's length times the
/// mailbox's total. It is learned from all curves, so it fits any blob size distribution.
struct ArrivalModel {
    load_scale: f32,
    log_probabilities: Vec<[f32; BIN_COUNT]>,
}

/// `score_pair` adds other evidence about a target and a candidate, or excludes the pair.
pub(super) fn guess_mates(
    curves: &[Curve],
    targets: &[u32],
    score_pair: impl Fn([u32; 2]) -> Option<f32> + Sync,
) -> Guesses {
    let model = ArrivalModel::learn_from(curves);
    let compute_own =
        |curve: &Curve| model.compute_log_likelihood(&curve.points, &[], curve.total_count as f32);
    let own_likelihoods: Vec<_> = curves.iter().map(compute_own).collect();
    let log_totals: Vec<_> = curves
        .iter()
        .map(|curve| (curve.total_count as f32).ln())
        .collect();
    let guess_mate = |&target: &u32| {
        let own = Some(&curves[target as usize]).filter(|curve| !curve.points.is_empty())?;
        let compute_score = |(candidate, other): (u32, &Curve)| {
            let deviation = (log_totals[target as usize] - log_totals[candidate as usize])
                / TOTAL_RATIO_DEVIATION;
            if deviation.abs() > 3.0 {
                return None;
            }
            let other_score = score_pair([target, candidate])?;
            let joint = model.compute_log_likelihood(
                &own.points,
                &other.points,
                (own.total_count + other.total_count) as f32 / 2.0,
            )?;
            Some((
                candidate,
                other_score + joint
                    - own_likelihoods[candidate as usize]?
                    - deviation.powi(2) / 2.0,
            ))
        };
        select_best(target, (0..).zip(curves).filter_map(compute_score))
    };
    targets.par_iter().map(guess_mate).collect()
}

impl ArrivalModel {
    fn learn_from(curves: &[Curve]) -> Self {
        let list_intervals = || {
            curves.iter().flat_map(|curve| {
                let to_interval = |[start, end]: &[Point; 2]| {
                    (
                        (end.age - start.age) * curve.total_count as f32,
                        end.count - start.count,
                    )
                };
                curve.points.array_windows().map(to_interval)
            })
        };
        let (total_load, total_count) = list_intervals().fold((0.0, 0.0), |sums, (load, count)| {
            (sums.0 + f64::from(load), sums.1 + f64::from(count))
        });
        // Scales a load to the expected count, in thousandths.
        let load_scale = (1000.0 * total_count / total_load.max(f64::EPSILON)) as f32;
        let mut histogram = vec![[0.05_f32; BIN_COUNT]; BIN_COUNT];
        for (load, count) in list_intervals() {
            // Neighboring rows share samples, because file ages cluster.
            let row_index = to_bin(load * load_scale);
            for row in histogram
                .iter_mut()
                .take(row_index + 3)
                .skip(row_index.saturating_sub(2))
            {
                row[to_bin(count as f32)] += 1.0;
            }
        }
        let mut widths = [0.0_f32; BIN_COUNT];
        (0..1 << 20).for_each(|count| widths[to_bin(count as f32)] += 1.0);
        let normalize = |row: &[f32; BIN_COUNT]| {
            let total: f32 = row.iter().sum();
            std::array::from_fn(|bin| (row[bin] / total / widths[bin].max(1.0)).ln())
        };
        Self {
            load_scale,
            log_probabilities: histogram.iter().map(normalize).collect(),
        }
    }

    /// Returns `None` if no single process can have produced the points of `left` and `right`. It starts
    /// with the oldest, which exclude most pairs.
    fn compute_log_likelihood(
        &self,
        mut left: &[Point],
        mut right: &[Point],
        total_count: f32,
    ) -> Option<f32> {
        let mut pop_oldest = || match (left.last(), right.last()) {
            (Some(own), Some(other)) if own.age > other.age => left.split_off_last(),
            (_, None) => left.split_off_last(),
            _ => right.split_off_last(),
        };
        let (mut oldest, mut sum) = (pop_oldest(), 0.0);
        while let (Some(end), Some(start)) = (oldest, pop_oldest()) {
            let count = end.count.checked_sub(start.count)?;
            if end.age > start.age {
                let load = (end.age - start.age) * total_count * self.load_scale;
                sum += self.log_probabilities[to_bin(load)][to_bin(count as f32)];
            } else if count > 0 {
                return None;
            }
            oldest = Some(start);
        }
        Some(sum)
    }
}

/// Reads the exponent and the top two mantissa bits of `1 + value`.
fn to_bin(value: f32) -> usize {
    ((((1.0 + value).to_bits() - 1.0_f32.to_bits()) >> 21) as usize).min(BIN_COUNT - 1)
}

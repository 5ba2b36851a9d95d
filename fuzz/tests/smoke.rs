//! Runs every fuzz target on its seeds and on seeded mutations of them.

use rand::rngs::ChaCha8Rng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use sorrel_fuzz::{TARGETS, Target};

const MUTATION_COUNT: usize = 60;

fn run_mutations(target: &Target) {
    let mut rng = ChaCha8Rng::seed_from_u64(0);
    let seeds = (target.list_seeds)();
    seeds.iter().for_each(|seed| (target.run_input)(seed));
    for _ in 0..MUTATION_COUNT {
        let mut input = seeds.choose(&mut rng).unwrap().clone();
        for _ in 0..rng.random_range(1..8) {
            let index = rng.random_range(0..=input.len());
            let end = input.len().min(index + rng.random_range(0..2));
            input.splice(index..end, [rng.random()]);
        }
        (target.run_input)(&input);
    }
}

#[test]
fn no_target_panics_on_mutated_seeds() {
    std::thread::scope(|scope| {
        for target in TARGETS {
            let thread = std::thread::Builder::new().name(target.name.to_owned());
            thread
                .spawn_scoped(scope, || run_mutations(target))
                .unwrap();
        }
    });
}

//! Experiment.
use rand::rngs::ChaCha8Rng;
use rand::{RngExt, SeedableRng};
use sorrel_simulator::relay::{Cluster, ClusterOptions, MailboxIndex, Route};
use sorrel_store::StoreOptions;
use sorrel_wire::frame::NodeId;
use std::time::Duration;

fn main() {
    let a: Vec<String> = std::env::args().collect();
    let (scenario, seed) = (a[1].as_str(), a[2].parse::<u64>().unwrap());
    let (lo, hi): (f64, f64) = (a[3].parse().unwrap(), a[4].parse().unwrap());
    let (n, g, mailboxes) = (18u32, 9u32, 2000);
    let mut c = Cluster::start(ClusterOptions {
        seed,
        node_count: n,
        gateway_count: g,
        shard_count: 64,
        mailbox_count: mailboxes,
        store_options: StoreOptions::default(),
        ..ClusterOptions::default()
    })
    .unwrap();
    c.set_audit_probability(0.0);
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let draw = |rng: &mut ChaCha8Rng, i: u32| -> f64 {
        match scenario {
            "none" => 0.0,
            "one" => {
                if i == 4 {
                    0.3
                } else {
                    0.0
                }
            }
            "few" => [0.005, 0.005, 0.005, 0.005, 0.005, 0.005, 0.005, 0.15, 0.4][(i % 9) as usize],
            "even" => 0.03,
            "fleet" => [0.01, 0.2, 0.01, 0.01, 0.45, 0.03, 0.15, 0.05, 0.01][(i % 9) as usize],
            "drift" => {
                [0.01, 0.2, 0.01, 0.01, 0.45, 0.03, 0.15, 0.05, 0.01][rng.random_range(0..9)]
            }
            _ => panic!(),
        }
    };
    let mean = (hi - lo) / (hi / lo).ln();
    let mut shares: Vec<f64> = (0..n).map(|i| draw(&mut rng, i)).collect();
    let mut until = vec![0u64; n as usize];
    let (mut open, mut lat) = (Vec::new(), Vec::new());
    let (mut h0, mut writes) = (0, 0);
    let (warm, end) = (8_000u64, 30_000u64);
    for t in 1..end + 1000 {
        if t == warm {
            h0 = c.get_statistics().hedged_writes;
        }
        for i in 0..n as usize {
            if rng.random_bool(1.0 / 5000.0) {
                shares[i] = draw(&mut rng, i as u32);
            }
            if until[i] == t {
                c.start_node(NodeId(i as u32));
            }
            if until[i] < t && rng.random_bool(shares[i] / (1.0 - shares[i]) / mean) {
                until[i] = t + (lo * (hi / lo).powf(rng.random())) as u64;
                c.pause_node(NodeId(i as u32));
            }
        }
        for gi in 0..g {
            if t < end && rng.random_bool(0.12) {
                let tags: Vec<_> = (0..4)
                    .map(|_| {
                        let m = MailboxIndex(rng.random_range(0..mailboxes));
                        let cells = c.create_cells(m, 1);
                        c.start_append(Route::Gateway(gi), m, &cells)
                    })
                    .collect();
                if t >= warm {
                    writes += 4;
                }
                open.push((t, tags));
            }
        }
        c.run_for(Duration::from_millis(1)).unwrap();
        open.retain_mut(|(s, tags)| {
            tags.retain(|tag| c.take_outcome(*tag).map(|r| assert!(r.is_ok())).is_none());
            if tags.is_empty() && *s >= warm {
                lat.push(t + 1 - *s)
            }
            !tags.is_empty()
        });
    }
    lat.sort();
    let q = |p: f64| lat[(lat.len() as f64 * p) as usize];
    println!(
        "{scenario:6} {lo}-{hi} seed={seed} p50={} p90={} p99={} p999={} mean={:.1} hedged={:.2}%",
        q(0.5),
        q(0.9),
        q(0.99),
        q(0.999),
        lat.iter().sum::<u64>() as f64 / lat.len() as f64,
        (c.get_statistics().hedged_writes - h0) as f64 * 100.0 / writes as f64
    );
}

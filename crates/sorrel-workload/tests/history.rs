//! The history checker detects each kind of violation in hand-made histories.

use sorrel_workload::history::{GroupHistory, Observation, PayloadDigest, Verdict, Violations};

type Step = Observation<char>;

fn compute_digest(seq: u64) -> PayloadDigest {
    PayloadDigest::compute(&seq.to_le_bytes())
}

fn join(device: char) -> Step {
    Observation::Joined {
        device,
        is_owed_history: false,
    }
}

fn queue(seq: u64) -> Step {
    Observation::Queued {
        sender: 'a',
        seq,
        digest: compute_digest(seq),
    }
}

fn receive(recipient: char, seq: u64) -> Step {
    Observation::Received {
        recipient,
        sender: 'a',
        seq,
        digest: compute_digest(seq),
    }
}

fn deliver(seq: u64) -> Step {
    Observation::Delivered { sender: 'a', seq }
}

/// Checks a history in which `a` has queued blobs 1 and 2 for `b`, followed by `steps`.
fn check_history(steps: &[Step]) -> Violations {
    let mut history = GroupHistory::default();
    for step in [join('a'), join('b'), queue(1), queue(2)]
        .iter()
        .chain(steps)
    {
        history.record(*step);
    }
    let verdict = history.compute_final_verdict();
    let violations = verdict.violations;
    assert_eq!(
        history.is_complete(),
        violations.lost + violations.overdue + violations.missing_reports == 0
    );
    assert_eq!(verdict.is_clean(), verdict.violation_examples.is_empty());
    violations
}

/// Like `check_history`, after `b` has received both blobs and they are reported delivered.
fn check_continuation(steps: &[Step]) -> Violations {
    check_history(&[&[receive('b', 1), receive('b', 2), deliver(2)], steps].concat())
}

#[test]
fn accepts_correct_history() {
    assert_eq!(check_continuation(&[]), Violations::default());
}

#[test]
fn accepts_a_loss_report_only_for_unowed_history_or_after_a_removal() {
    let report_loss = |recipient, last_seq| Observation::LossReported {
        recipient,
        sender: 'a',
        first_seq: 1,
        last_seq,
    };
    let count_lost = |steps: &[Step]| {
        let mut history = GroupHistory::default();
        let start = [join('a'), join('b'), queue(1), join('c'), queue(2)];
        start
            .iter()
            .chain(steps)
            .for_each(|step| history.record(*step));
        assert!(history.has_missing_blobs());
        history.get_interim_verdict().violations.lost
    };
    assert_eq!(count_lost(&[report_loss('c', 1)]), 0);
    assert_eq!(count_lost(&[report_loss('c', 2)]), 1);
    assert_eq!(count_lost(&[report_loss('b', 1)]), 1);
    let removal = Observation::Removed { device: 'b' };
    assert_eq!(count_lost(&[removal, report_loss('c', 2)]), 0);
}

#[test]
fn counts_a_missing_blob_as_lost_once_a_later_sync_or_a_loss_report_omits_it() {
    let mut history = GroupHistory::default();
    let confirm = |seq| Observation::Sent { sender: 'a', seq };
    for step in [
        join('a'),
        join('b'),
        join('c'),
        queue(1),
        queue(2),
        queue(3),
        confirm(1),
    ] {
        history.record(step);
    }
    history.record(Observation::Removed { device: 'c' });
    let get_counts = |verdict: &Verdict| (verdict.violations.lost, verdict.violations.overdue);

    history.record_sync_start('b');
    history.record(confirm(2));
    let mut at_deadline = history.compute_final_verdict();
    assert_eq!(get_counts(&at_deadline), (0, 3));

    history.record_sync_end('b');
    assert_eq!(get_counts(&history.compute_final_verdict()), (1, 2));
    at_deadline.reclassify_overdue(&history.compute_loss_verdict());
    assert_eq!(get_counts(&at_deadline), (1, 2));
    assert!(at_deadline.violation_examples[0].starts_with("Lost: recipient='b'"));

    history.record(Observation::LossReported {
        recipient: 'b',
        sender: 'a',
        first_seq: 1,
        last_seq: 2,
    });
    assert_eq!(get_counts(&history.compute_final_verdict()), (2, 1));
}

#[test]
fn detects_overdue_blob() {
    let expected = Violations {
        overdue: 1,
        missing_reports: 1,
        ..Default::default()
    };
    assert_eq!(check_history(&[receive('b', 1), deliver(1)]), expected);
}

#[test]
fn detects_gap() {
    let expected = Violations {
        lost: 1,
        gaps: 1,
        missing_reports: 2,
        ..Default::default()
    };
    assert_eq!(check_history(&[receive('b', 2)]), expected);
}

#[test]
fn detects_duplicated_blob() {
    let expected = Violations {
        duplicated: 1,
        ..Default::default()
    };
    assert_eq!(check_continuation(&[receive('b', 1)]), expected);
    assert_eq!(check_continuation(&[receive('a', 1)]), expected);
}

#[test]
fn detects_misordered_blob() {
    let expected = Violations {
        misordered: 1,
        gaps: 1,
        ..Default::default()
    };
    assert_eq!(
        check_history(&[receive('b', 2), receive('b', 1), deliver(2)]),
        expected
    );
}

#[test]
fn detects_corrupted_and_fabricated_blobs() {
    let corrupted = Observation::Received {
        recipient: 'b',
        sender: 'a',
        seq: 2,
        digest: compute_digest(1),
    };
    let expected = Violations {
        corrupted: 1,
        ..Default::default()
    };
    assert_eq!(
        check_history(&[receive('b', 1), corrupted, deliver(2)]),
        expected
    );
    assert_eq!(check_continuation(&[receive('b', 3)]), expected);
    assert_eq!(check_continuation(&[receive('b', 0)]), expected);
}

#[test]
fn detects_blob_at_non_member() {
    let expected = Violations {
        leaked: 1,
        ..Default::default()
    };
    assert_eq!(check_continuation(&[receive('z', 1)]), expected);
}

#[test]
fn detects_premature_reports() {
    let expected = Violations {
        premature_reports: 1,
        ..Default::default()
    };
    assert_eq!(
        check_history(&[receive('b', 1), deliver(2), receive('b', 2)]),
        expected
    );
    assert_eq!(
        check_continuation(&[Observation::Sent {
            sender: 'a',
            seq: 3
        }]),
        expected
    );
}

#[test]
fn owes_added_device_later_blobs_and_permits_history_suffix() {
    let check_added = |seqs: &[u64]| {
        let mut steps = vec![join('c'), queue(3), receive('b', 3)];
        steps.extend(seqs.iter().map(|seq| receive('c', *seq)));
        steps.push(deliver(3));
        check_continuation(&steps)
    };
    for seqs in [&[3][..], &[2, 3], &[1, 2, 3]] {
        assert_eq!(check_added(seqs), Violations::default());
    }
    assert_eq!(check_added(&[]).overdue, 1);
    assert_eq!(check_added(&[1, 3]).gaps, 1);
    assert_eq!(check_added(&[3, 2]).misordered, 1);
}

#[test]
fn owes_history_on_request() {
    assert_eq!(
        check_continuation(&[Observation::Joined {
            device: 'c',
            is_owed_history: true
        }])
        .overdue,
        2
    );
}

#[test]
fn owes_removed_senders_blobs_once_sent_or_received() {
    let remove = Observation::Removed { device: 'a' };
    assert_eq!(check_history(&[remove]), Violations::default());
    assert_eq!(
        check_history(&[
            Observation::Sent {
                sender: 'a',
                seq: 1
            },
            remove
        ])
        .overdue,
        1
    );
    let join_with_history = Observation::Joined {
        device: 'c',
        is_owed_history: true,
    };
    assert_eq!(
        check_history(&[join_with_history, remove, receive('b', 1)]).overdue,
        1
    );
}

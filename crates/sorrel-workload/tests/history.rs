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
    let false_report_count = history.get_interim_verdict().violations.lost;
    assert_eq!(
        history.is_complete(),
        violations.lost + violations.overdue + violations.missing_reports == false_report_count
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
fn excuses_a_reported_loss_only_for_an_unfinished_upload_of_a_removed_sender() {
    let report_loss = |recipient| Observation::LossReported {
        recipient,
        sender: 'a',
        first_seq: 1,
        last_seq: 1,
    };
    let count_lost = |steps: &[Step]| {
        let mut history = GroupHistory::default();
        let members = ['a', 'b', 'c', 'd'].map(join);
        let start = [queue(1), queue(2), Observation::Removed { device: 'd' }];
        let end = [receive('b', 2), receive('c', 2)];
        for step in [&members[..], &start, steps, &end].concat() {
            history.record(step);
        }
        history.compute_final_verdict().violations.lost
    };
    let removal = Observation::Removed { device: 'a' };
    let confirmation = Observation::Sent {
        sender: 'a',
        seq: 1,
    };
    let [first_report, second_report] = ['b', 'c'].map(report_loss);

    assert_eq!(count_lost(&[removal, first_report, second_report]), 0);
    assert_eq!(count_lost(&[first_report, second_report]), 2);
    assert_eq!(
        count_lost(&[confirmation, removal, first_report, second_report]),
        2
    );
    assert_eq!(count_lost(&[removal, first_report, receive('c', 1)]), 1);
    assert_eq!(count_lost(&[removal, first_report]), 1);
}

#[test]
fn excuses_a_reported_loss_of_a_sent_blob_only_if_it_may_be_evicted_and_both_holders_are_removed() {
    let count_lost = |advance: Option<(usize, char)>, steps: &[Step]| {
        let mut history = GroupHistory::default();
        let confirmation = Observation::Sent {
            sender: 'a',
            seq: 1,
        };
        let report = Observation::LossReported {
            recipient: 'c',
            sender: 'a',
            first_seq: 1,
            last_seq: 1,
        };
        let members = ['a', 'b', 'c'].map(join);
        let steps = [&members[..], &[queue(1), confirmation], steps, &[report]].concat();
        for (index, step) in steps.into_iter().enumerate() {
            if let Some((_, device)) = advance.filter(|advance| advance.0 == index) {
                history.record_clock_advance(device);
            }
            history.record(step);
        }
        history.compute_final_verdict().violations.lost
    };
    let [remove_sender, remove_holder] = ['a', 'b'].map(|device| Observation::Removed { device });
    let hold = receive('b', 1);

    // The send is step 3, and its confirmation step 4.
    let (steps, advance) = ([hold, remove_sender, remove_holder], Some((5, 'a')));
    assert_eq!(count_lost(advance, &steps), 0);
    assert_eq!(count_lost(Some((6, 'b')), &steps), 0);
    assert_eq!(count_lost(None, &steps), 1);
    assert_eq!(count_lost(Some((3, 'a')), &steps), 1);
    assert_eq!(count_lost(Some((5, 'c')), &steps), 1);
    assert_eq!(count_lost(advance, &[remove_sender, remove_holder]), 1);
    assert_eq!(count_lost(advance, &[hold, remove_sender]), 1);
    assert_eq!(count_lost(advance, &[hold, remove_holder]), 1);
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

/// Checks the inbox `entries` of `c`, which joins between the blobs 2 and 3.
fn check_added_device(entries: &[Step]) -> Violations {
    let start = [join('c'), queue(3), receive('b', 3)];
    check_continuation(&[&start, entries, &[deliver(3)]].concat())
}

fn defer(first_seq: u64, last_seq: u64) -> Step {
    Observation::Deferred {
        recipient: 'c',
        sender: 'a',
        first_seq,
        last_seq,
    }
}

fn lose(first_seq: u64, last_seq: u64) -> Step {
    Observation::LossReported {
        recipient: 'c',
        sender: 'a',
        first_seq,
        last_seq,
    }
}

fn backfill(seq: u64) -> Step {
    Observation::Backfilled {
        recipient: 'c',
        sender: 'a',
        seq,
        digest: compute_digest(seq),
    }
}

#[test]
fn accepts_history_that_is_received_backfilled_or_reported_as_lost() {
    let last = receive('c', 3);
    for entries in [
        &[receive('c', 1), receive('c', 2), last][..],
        &[lose(1, 1), receive('c', 2), last],
        &[defer(1, 2), last, backfill(1), backfill(2)],
        &[defer(1, 2), last, backfill(2), lose(1, 1)],
    ] {
        assert_eq!(check_added_device(entries), Violations::default());
    }
}

#[test]
fn requires_an_entry_for_each_blob_of_the_history() {
    assert_eq!(check_added_device(&[]).overdue, 3);
    let suffix = check_added_device(&[receive('c', 3)]);
    assert_eq!((suffix.gaps, suffix.lost), (1, 2));
    assert_eq!(
        check_added_device(&[receive('c', 1), receive('c', 3)]).gaps,
        1
    );
    assert_eq!(check_added_device(&[defer(2, 2)]).gaps, 1);
    assert_eq!(check_added_device(&[lose(2, 2)]).gaps, 1);
    assert_eq!(
        check_added_device(&[receive('c', 3), receive('c', 2)]).misordered,
        1
    );
}

#[test]
fn detects_each_misuse_of_deferrals_and_backfills() {
    #[track_caller]
    fn assert_only_violation(get_count: fn(Violations) -> u64, entries: &[Step]) {
        let violations = check_added_device(entries);
        assert_eq!(
            (get_count(violations), violations.count_all()),
            (1, 1),
            "{violations:?}"
        );
    }
    let [first, second, third] = [1, 2, 3].map(|seq| receive('c', seq));
    let corrupted = Observation::Backfilled {
        recipient: 'c',
        sender: 'a',
        seq: 1,
        digest: compute_digest(2),
    };
    let deferral = defer(1, 1);

    assert_only_violation(|all| all.overdue, &[deferral, second, third]);
    assert_only_violation(|all| all.gaps, &[first, second, defer(3, 3), backfill(3)]);
    assert_only_violation(|all| all.misordered, &[deferral, second, third, first]);
    assert_only_violation(|all| all.misordered, &[lose(1, 1), second, third, first]);
    assert_only_violation(|all| all.misordered, &[backfill(1), second, third]);
    assert_only_violation(|all| all.lost, &[lose(1, 1), second, third, backfill(1)]);
    assert_only_violation(|all| all.corrupted, &[deferral, second, third, corrupted]);
    assert_only_violation(|all| all.corrupted, &[first, second, third, defer(4, 4)]);
    for repetition in [backfill(1), deferral, lose(1, 1)] {
        assert_only_violation(
            |all| all.duplicated,
            &[deferral, second, third, backfill(1), repetition],
        );
    }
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

use sorrel_wire::channel::{ChannelHeader, Sealed};

use super::*;

const TEN_MINUTES: Duration = Duration::from_secs(600);
const MIB: u64 = 1 << 20;

type BuildBody = fn(ChannelHeader, Sealed) -> UpstreamBody;

fn create_frame(build_body: BuildBody, payload_bytes: usize) -> UpstreamBody {
    let channel = ChannelHeader {
        key_epoch: 1,
        encapsulated_key: [0; 32],
    };
    let sealed = Sealed {
        nonce: [0; 12],
        ciphertext: vec![0; payload_bytes].into(),
    };
    build_body(channel, sealed)
}

/// Sends `frame` as fast as the budget allows for ten minutes, and returns how many were admitted.
fn count_admitted(
    address: &AddressBudget,
    frame: &UpstreamBody,
    should_reconnect: bool,
    start: Instant,
) -> u64 {
    let (mut now, mut admitted_count) = (start, 0);
    let mut budget = Budget::from_address(address.clone(), now);
    while now < start + TEN_MINUTES {
        let result = budget.charge_frame(frame, false, now);
        admitted_count += u64::from(result.is_ok());
        let pause = result.unwrap_or(Duration::from_millis(1));
        if should_reconnect {
            now += Duration::from_micros(200);
            budget = Budget::from_address(address.clone(), now);
        } else {
            now += pause;
        }
    }
    admitted_count
}

#[test]
fn bounds_the_bytes_records_and_tombstones_of_an_address_however_it_connects() {
    let (limits, start) = (Limits::default(), Instant::now());
    let (data_bytes, reserved_bytes) = (4096 * MIB + 75 * MIB, 1024 * MIB + 19 * MIB);
    let cases: [(BuildBody, usize, u64); 5] = [
        (UpstreamBody::Write, 64 << 10, data_bytes >> 16),
        (UpstreamBody::ReservedWrite, 64 << 10, reserved_bytes >> 16),
        // Each of these may create a permanent record.
        (UpstreamBody::ReservedWrite, 60, reserved_bytes >> 10),
        (UpstreamBody::ReservedSubscribe, 60, reserved_bytes >> 10),
        // 2,048 tombstones each, so 1.7 million in all.
        (UpstreamBody::FreeWrite, 32 << 10, 815),
    ];
    for (build_body, payload_bytes, max_count) in cases {
        for should_reconnect in [false, true] {
            let (address, frame) = (
                AddressBudget::new(&limits, start),
                create_frame(build_body, payload_bytes),
            );
            let admitted_count = count_admitted(&address, &frame, should_reconnect, start);
            assert!(
                (max_count * 3 / 4..=max_count).contains(&admitted_count),
                "admitted_count={admitted_count} payload_bytes={payload_bytes} should_reconnect={should_reconnect}"
            );
        }
    }
}

#[test]
fn serves_a_small_sender_at_an_exhausted_address_without_a_pause() {
    let start = Instant::now();
    let address = AddressBudget::new(&Limits::default(), start);
    let upload = create_frame(UpstreamBody::Write, 64 << 10);
    count_admitted(&address, &upload, false, start);

    let now = start + TEN_MINUTES;
    let [large_sender, small_sender] = [(); 2].map(|()| Budget::from_address(address.clone(), now));
    let mut results =
        std::iter::repeat_with(|| large_sender.charge_frame(&upload, false, now)).take(10);
    assert!(results.any(|result| result == Err(Failure::AddressLimit)));
    let release = create_frame(UpstreamBody::FreeWrite, 32 << 10);
    assert!(large_sender.charge_frame(&release, false, now).unwrap() > Duration::ZERO);
    let note = create_frame(UpstreamBody::Write, 3 << 10);
    for _ in 0..30 {
        assert_eq!(
            small_sender.charge_frame(&note, false, now),
            Ok(Duration::ZERO)
        );
    }
}

#[test]
fn default_reserved_budget_covers_linking_the_largest_group() {
    const MEMBER_COUNT: usize = 50;
    let mut now = Instant::now();
    let budget = Budget::from_address(AddressBudget::new(&Limits::default(), now), now);
    let [seal, status, claim] =
        [400, 1_400, 16_800].map(|bytes| create_frame(UpstreamBody::ReservedWrite, bytes));
    // After each change, every member seals and writes to every mailbox, and claims a welcome.
    for _ in 0..MEMBER_COUNT * MEMBER_COUNT {
        let frames = std::iter::repeat_n([&seal, &status], MEMBER_COUNT).flatten();
        for frame in frames.chain([&claim]) {
            now += budget.charge_frame(frame, false, now).unwrap();
        }
    }
}

#[test]
fn flood_of_notifier_requests_leaves_a_part_to_the_other_connections_of_its_address() {
    let now = Instant::now();
    let address = AddressBudget::new(&Limits::default(), now);
    let [flooding, other] = [(); 2].map(|()| Budget::from_address(address.clone(), now));
    let count_admitted = |budget: &Budget, time| {
        let is_admitted = |_: &u32| budget.try_charge_notifier_request(time);
        (0..10_000).filter(is_admitted).count()
    };
    assert_eq!(count_admitted(&flooding, now), 3584);
    assert_eq!(count_admitted(&other, now), 64);
    assert!(count_admitted(&flooding, now + Duration::from_secs(10)) < 1000);
}

#[test]
fn credit_replaces_the_data_budget_and_extends_the_reserved_one() {
    let limits = Limits {
        address_bytes: ByteSize::kib(1),
        address_reserved_bytes: ByteSize::kib(2),
        ..Limits::default()
    };
    let now = Instant::now();
    let budget = Budget::from_address(AddressBudget::new(&limits, now), now);
    let charge = |build_body| {
        budget
            .charge_frame(&create_frame(build_body, 2 << 10), true, now)
            .err()
    };
    assert_eq!(charge(UpstreamBody::Write), Some(Failure::NoCredit));
    assert_eq!(charge(UpstreamBody::ReservedWrite), None);
    assert_eq!(
        charge(UpstreamBody::ReservedWrite),
        Some(Failure::AddressLimit)
    );
    assert_eq!(charge(UpstreamBody::FreeWrite), None);
    assert_eq!(charge(UpstreamBody::Subscribe), None);
    budget.add_credit(5 << 10);
    assert_eq!(charge(UpstreamBody::Write), None);
    assert_eq!(charge(UpstreamBody::ReservedWrite), None);
    assert_eq!(charge(UpstreamBody::Write), Some(Failure::NoCredit));
}

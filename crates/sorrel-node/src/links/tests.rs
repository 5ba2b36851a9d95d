//! A group of links on real sockets, on the calling thread and with a worker.

use std::time::{Duration, Instant};

use bytes::Bytes;
use sorrel_net::event_loop::EventLoop;
use sorrel_net::link::{FrameBuffer, LinkAcceptor, LinkConnector, LinkSocket};
use sorrel_net::listener::{accept_connection, bind_listener};
use sorrel_net::{CertificateAuthority, Role};
use sorrel_relay::message::{LinkProbe, PeerMessage};
use sorrel_relay::{Input, WINDOW_SIZE};
use sorrel_wire::codec::DecodeError;
use sorrel_wire::frame::NodeId;

use super::codecs::LinkCodec;
use super::{LinkCommand, LinkGroup, LinkId, PeerCodec};

const TIMEOUT: Duration = Duration::from_secs(120);

/// One end of several links. The index of a link is also its remote node ID.
struct Endpoint {
    event_loop: EventLoop,
    group: LinkGroup<PeerCodec>,
    origin: Instant,
    /// The index of the link, and the number in its message.
    received: Vec<(usize, u64)>,
    closed_indexes: Vec<usize>,
}

impl Endpoint {
    fn new(sockets: Vec<LinkSocket>) -> Self {
        let (event_loop, mut group) = (EventLoop::new().unwrap(), LinkGroup::default());
        for (index, socket) in sockets.into_iter().enumerate() {
            let codec = PeerCodec {
                node_id: NodeId(index as u32),
                dropped_count: Default::default(),
            };
            let parts = Box::new((socket, codec));
            let command = LinkCommand::Open(LinkId::from_peer(index), parts);
            group.apply_command(&event_loop, command);
        }
        Self {
            event_loop,
            group,
            origin: Instant::now(),
            received: Vec::new(),
            closed_indexes: Vec::new(),
        }
    }

    fn set_worker(&mut self, has_worker: bool) {
        match has_worker {
            true => (self.group.start_worker("test", &self.event_loop)).unwrap(),
            false => self.group.stop_worker(&self.event_loop),
        }
    }

    fn queue_number(&mut self, index: usize, number: u64) {
        let message = PeerMessage::Probe(LinkProbe {
            sent_at: Duration::from_secs(number),
            backlog: Duration::ZERO,
            write_count: 0,
        });
        let command = LinkCommand::Send(LinkId::from_peer(index), message);
        self.group.apply_command(&self.event_loop, command);
    }

    fn write_links(&mut self) {
        self.group.write_links(true);
    }

    /// Reads at most `window_count` windows.
    fn read_windows(&mut self, window_count: usize) {
        assert!(self.origin.elapsed() < TIMEOUT);
        let mut edges = Vec::new();
        self.event_loop.poll(Instant::now(), &mut edges).unwrap();
        (edges.into_iter()).for_each(|edge| self.group.handle_edge(edge));
        for _ in 0..window_count {
            let mut inputs = Vec::new();
            let Some(window) = self.group.read_window(&mut inputs) else {
                return std::thread::yield_now();
            };
            assert_eq!(inputs.len(), window.input_count);
            for input in inputs {
                let Input::Peer(node_id, PeerMessage::Probe(probe)) = input else {
                    panic!("unexpected input={input:?}");
                };
                (self.received).push((node_id.0 as usize, probe.sent_at.as_secs()));
            }
            (self.closed_indexes).extend(window.is_last.then_some(window.remote.0 as usize));
        }
    }

    fn list_numbers(&self, index: usize) -> Vec<u64> {
        let received = self.received.iter().filter(|entry| entry.0 == index);
        received.map(|entry| entry.1).collect()
    }
}

async fn connect_endpoints(link_count: usize) -> [Endpoint; 2] {
    connect_sockets(link_count).await.map(Endpoint::new)
}

async fn connect_sockets(link_count: usize) -> [Vec<LinkSocket>; 2] {
    let authority = CertificateAuthority::generate().unwrap();
    let credentials = authority.issue_credentials(Role::Node(NodeId(0))).unwrap();
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let connector = LinkConnector::new(&credentials).unwrap();
    let acceptor = LinkAcceptor::new(&credentials).unwrap();
    let (mut clients, mut servers) = (Vec::new(), Vec::new());
    for _ in 0..link_count {
        let connect = connector.connect(listener.local_addr().unwrap(), NodeId(0));
        let accept = async { acceptor.accept(accept_connection(&listener).await.0).await };
        let (client, server) = tokio::join!(connect, accept);
        clients.push(client.unwrap().into_socket().unwrap());
        servers.push(server.unwrap().into_socket().unwrap());
    }
    [clients, servers]
}

#[tokio::test]
async fn flush_writes_only_its_link_before_the_write_is_due() {
    for has_worker in [false, true] {
        let [mut sender, mut receiver] = connect_endpoints(2).await;
        sender.set_worker(has_worker);
        (0..2).for_each(|index| sender.queue_number(index, 7));
        let command = LinkCommand::Flush(LinkId::from_peer(1));
        sender.group.apply_command(&sender.event_loop, command);
        while receiver.received.is_empty() {
            sender.read_windows(1);
            sender.group.write_links(false);
            receiver.read_windows(100);
        }
        assert_eq!(receiver.received, [(1, 7)]);
    }
}

#[tokio::test]
async fn moves_between_threads_lose_and_reorder_nothing() {
    let ([mut sender, mut receiver], mut count) = (connect_endpoints(2).await, 0);
    for round in 0..300 {
        sender.set_worker(round % 7 < 4);
        receiver.set_worker(round % 5 < 3);
        for _ in 0..round {
            (0..2).for_each(|index| sender.queue_number(index, count));
            count += 1;
        }
        if round % 3 == 0 {
            sender.write_links();
        }
        receiver.read_windows(round % 4);
    }
    while receiver.received.len() < 2 * count as usize {
        sender.read_windows(1);
        sender.write_links();
        receiver.read_windows(100);
    }
    for index in 0..2 {
        assert!(receiver.list_numbers(index).into_iter().eq(0..count));
    }
}

#[tokio::test]
async fn reports_the_end_of_a_link_once_and_after_its_input() {
    for has_worker in [false, true] {
        let [mut sender, mut receiver] = connect_endpoints(2).await;
        receiver.set_worker(has_worker);
        (0..500).for_each(|number| sender.queue_number(1, number));
        sender.write_links();
        let command = LinkCommand::Close(LinkId::from_peer(1));
        sender.group.apply_command(&sender.event_loop, command);
        while receiver.closed_indexes.is_empty() {
            receiver.read_windows(1);
        }
        assert!(receiver.list_numbers(1).into_iter().eq(0..500));
        receiver.queue_number(1, 0);
        receiver.set_worker(false);
        receiver.read_windows(100);
        assert_eq!(receiver.closed_indexes, [1]);
    }
}

#[tokio::test]
async fn worker_writes_a_blocked_link_without_the_node() {
    let [mut sender, mut receiver] = connect_endpoints(1).await;
    sender.set_worker(true);
    // The first write exceeds the kernel's buffers.
    for numbers in [0..1_500_000, 1_500_000..1_500_001] {
        numbers.for_each(|number| sender.queue_number(0, number));
        sender.write_links();
        sender.set_worker(false);
        sender.write_links();
        sender.set_worker(true);
    }
    while receiver.received.len() < 1_500_001 {
        receiver.read_windows(100);
    }
}

#[tokio::test]
async fn worker_leaves_input_in_the_socket_until_the_node_takes_it() {
    let [mut sender, mut receiver] = connect_endpoints(1).await;
    (0..10_000).for_each(|number| sender.queue_number(0, number));
    sender.write_links();
    receiver.set_worker(true);
    while !receiver.group.poll_input() {
        assert!(receiver.origin.elapsed() < TIMEOUT);
        std::thread::yield_now();
    }
    // A correct worker passes after any delay.
    std::thread::sleep(Duration::from_millis(100));
    receiver.set_worker(false);
    assert!(receiver.group.count_queued_inputs() <= 1024 + 2 * WINDOW_SIZE);
}

/// With one message per turn, the links would alternate 400 times.
#[tokio::test]
async fn turn_of_a_link_takes_many_small_messages() {
    let [mut sender, mut receiver] = connect_endpoints(2).await;
    for number in 0..200 {
        (0..2).for_each(|index| sender.queue_number(index, number));
        sender.write_links();
    }
    // Loopback has delivered the bytes before the link's end.
    drop(sender);
    while receiver.closed_indexes.len() < 2 {
        receiver.read_windows(1);
    }
    let turns = receiver
        .received
        .chunk_by(|first, second| first.0 == second.0);
    let lengths = Vec::from_iter(turns.map(<[_]>::len));
    assert_eq!(lengths.iter().sum::<usize>(), 400);
    assert!(
        lengths.len() < 200 && lengths[0] <= 4 * WINDOW_SIZE,
        "{lengths:?}"
    );
}

/// Like a gateway's link, it pauses while output waits. Each output is a frame of 64 KiB.
struct PausingCodec;

impl LinkCodec for PausingCodec {
    type Remote = ();
    type Output = ();

    const PAUSE_BYTES: usize = 1 << 20;

    fn get_remote(&self) {}

    fn decode_frames(
        &mut self,
        _: &mut Bytes,
        _: usize,
        _: &mut Vec<Input>,
    ) -> Result<usize, DecodeError> {
        unreachable!("the other end sends nothing")
    }

    fn encode_output(&mut self, (): (), frames: &mut FrameBuffer) -> bool {
        frames
            .push_frame(&Bytes::from_static(&[0; 1 << 16]))
            .unwrap();
        false
    }
}

/// 32 MiB exceed the kernel's buffers, and 256 MiB the limit of the queue.
#[tokio::test]
async fn link_with_unread_output_closes_after_a_reset_or_at_the_limit_of_its_queue() {
    for (frame_count, is_reset) in [(512, true), (4096, false)] {
        let [mut sockets, mut remote_sockets] = connect_sockets(1).await;
        let (mut event_loop, mut group) = (EventLoop::new().unwrap(), LinkGroup::default());
        let (link_id, origin) = (LinkId::from_peer(0), Instant::now());
        let parts = Box::new((sockets.remove(0), PausingCodec));
        group.apply_command(&event_loop, LinkCommand::Open(link_id, parts));
        for _ in 0..frame_count {
            group.apply_command(&event_loop, LinkCommand::Send(link_id, ()));
            group.write_links(true);
        }
        if is_reset {
            remote_sockets.clear();
        }

        let mut edges = Vec::new();
        while !(group.read_window(&mut Vec::new())).is_some_and(|window| window.is_last) {
            assert!(origin.elapsed() < TIMEOUT, "is_reset={is_reset}");
            group.write_links(true);
            let deadline = Instant::now() + Duration::from_millis(10);
            event_loop.poll(deadline, &mut edges).unwrap();
            edges.iter().for_each(|edge| group.handle_edge(*edge));
        }
    }
}

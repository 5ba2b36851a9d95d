//! Authentication, framing and backpressure of links.

use std::time::{Duration, Instant};

use sorrel_net::event_loop::EventLoop;
use sorrel_net::link::{
    FrameBuffer, Link, LinkAcceptor, LinkConnector, LinkError, LinkListener, LinkSocket,
    MAX_LINK_MESSAGE_BYTES, SendError,
};
use sorrel_net::listener::{accept_connection, bind_listener};
use sorrel_net::tls::TlsBuffers;
use sorrel_net::{CertificateAuthority, Credentials, Role};
use sorrel_wire::frame::{NodeId, decode_frames};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;

const NODE_ID: NodeId = NodeId(7);

/// Returns the client's and the server's result. The client expects `NODE_ID`.
async fn run_handshake(client: &Credentials, server: &Credentials) -> [Result<Link, LinkError>; 2] {
    let listener = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let connector = LinkConnector::new(client).unwrap();
    let acceptor = LinkAcceptor::new(server).unwrap();
    let connect = connector.connect(listener.local_addr().unwrap(), NODE_ID);
    let accept = async { acceptor.accept(accept_connection(&listener).await.0).await };
    tokio::join!(connect, accept).into()
}

async fn open_link() -> [Link; 2] {
    let authority = CertificateAuthority::generate().unwrap();
    let [client, server] =
        [Role::Gateway, Role::Node(NODE_ID)].map(|role| authority.issue_credentials(role).unwrap());
    run_handshake(&client, &server).await.map(Result::unwrap)
}

#[track_caller]
fn assert_invalid_certificate(result: Result<Link, LinkError>) {
    let message = result.err().unwrap().to_string();
    assert!(message.contains("invalid peer certificate"), "{message}");
}

#[tokio::test]
async fn reports_the_role_of_the_peer_after_a_pem_round_trip() {
    let authority = CertificateAuthority::generate().unwrap();
    let server = authority.issue_credentials(Role::Node(NODE_ID)).unwrap();
    let authority = CertificateAuthority::from_pem(&authority.to_pem()).unwrap();
    for role in [Role::Gateway, Role::Operator, Role::Node(NodeId(u32::MAX))] {
        let text = authority.issue_credentials(role).unwrap().to_pem();
        let client = Credentials::from_pem(&format!("\u{feff}{text}")).unwrap();
        let roles = run_handshake(&client, &server)
            .await
            .map(|link| link.unwrap().get_peer_role());
        assert_eq!(roles, [Role::Node(NODE_ID), role]);
    }
}

#[tokio::test]
async fn rejects_a_server_that_is_not_the_expected_node() {
    let authority = CertificateAuthority::generate().unwrap();
    let other_authority = CertificateAuthority::generate().unwrap();
    let client = authority.issue_credentials(Role::Gateway).unwrap();
    for server in [
        authority.issue_credentials(Role::Gateway),
        authority.issue_credentials(Role::Node(NodeId(8))),
        other_authority.issue_credentials(Role::Node(NODE_ID)),
    ] {
        let [result, _] = run_handshake(&client, &server.unwrap()).await;
        assert_invalid_certificate(result);
    }
}

#[tokio::test]
async fn rejects_a_client_certificate_from_another_authority() {
    let [server, other] = [(); 2].map(|()| {
        let authority = CertificateAuthority::generate().unwrap();
        authority.issue_credentials(Role::Node(NODE_ID)).unwrap()
    });
    // The client trusts the server's CA, so only the server can object.
    let [server_sections, other_sections] =
        [&server, &other].map(|credentials| pem::parse_many(credentials.to_pem()).unwrap());
    let sections = [&other_sections[..2], &server_sections[2..]].concat();
    let client = Credentials::from_pem(&pem::encode_many(&sections)).unwrap();
    let [_, result] = run_handshake(&client, &server).await;
    assert_invalid_certificate(result);
}

#[tokio::test]
async fn delivers_frames_in_order_and_in_batches() {
    let [client, server] = open_link().await;
    let (_client_reader, sender) = client.split(256 << 10);
    let (mut reader, _) = server.split(0);
    let lengths = (0..3_000).chain([5 << 20, 0, 70_000]);
    let expected_frames: Vec<_> = lengths.map(|length| "x".repeat(length)).collect();
    let send = async {
        for frame in &expected_frames {
            sender.send_frame(frame).await.unwrap();
        }
    };
    let receive = async {
        let (mut frames, mut message_count) = (Vec::<String>::new(), 0);
        while frames.len() < expected_frames.len() {
            frames.extend(decode_frames(&reader.read_message().await.unwrap()).map(Result::unwrap));
            message_count += 1;
        }
        (frames, message_count)
    };
    let ((), (frames, message_count)) = tokio::join!(send, receive);
    assert!(frames == expected_frames);
    assert!(message_count < 200, "message_count={message_count}");
}

#[tokio::test]
async fn reports_an_oversize_frame_a_full_queue_and_a_closed_link() {
    let [client, server] = open_link().await;
    let (client_reader, sender) = client.split(1_000);
    let (mut server_reader, _) = server.split(0);
    let result = sender.try_send_frame(&"x".repeat(MAX_LINK_MESSAGE_BYTES));
    assert!(matches!(result, Err(SendError::TooLarge { .. })));
    let frame = "x".repeat(1_000);
    assert_eq!(sender.try_send_frame(&frame), Ok(()));
    assert_eq!(sender.try_send_frame(&frame), Err(SendError::Full));
    let (result, ()) =
        tokio::join!(biased; sender.send_frame(&frame), async { drop(client_reader) });
    assert_eq!(result, Err(SendError::Closed));
    assert!(matches!(
        server_reader.read_message().await,
        Err(LinkError::Closed)
    ));
}

#[tokio::test]
async fn closes_the_oldest_idle_handshake_for_a_new_link() {
    let authority = CertificateAuthority::generate().unwrap();
    let [client, server] =
        [Role::Gateway, Role::Node(NODE_ID)].map(|role| authority.issue_credentials(role).unwrap());
    let socket = bind_listener(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap();
    let mut listener = LinkListener::new(&socket, LinkAcceptor::new(&server).unwrap(), 2);
    let mut oldest = TcpStream::connect(address).await.unwrap();
    let mut newer = TcpStream::connect(address).await.unwrap();
    let connector = LinkConnector::new(&client).unwrap();
    let (result, link) = tokio::join!(connector.connect(address, NODE_ID), listener.accept_link());
    assert!(result.is_ok());
    assert_eq!(link.get_peer_role(), Role::Gateway);

    // The handshake timeout would close both.
    assert!(oldest.read_u8().await.is_err());
    let delay = std::time::Duration::from_millis(100);
    assert!(tokio::time::timeout(delay, newer.read_u8()).await.is_err());
}

/// Both directions block and resume, and the last messages arrive with the end of the input.
#[tokio::test]
async fn event_loop_exchanges_more_than_the_kernel_buffers() {
    const FRAME_COUNT: usize = 600;
    let build_frame = |index: usize| vec![index as u8; index * 97 % 50_000 + 1];
    let expected = Vec::from_iter((0..FRAME_COUNT).flat_map(build_frame));
    let (mut event_loop, mut buffers) = (EventLoop::new().unwrap(), TlsBuffers::default());
    let mut ends = open_link().await.map(|link| {
        let mut frames = FrameBuffer::default();
        (0..FRAME_COUNT).for_each(|index| frames.push_encoded(&[&build_frame(index)]).unwrap());
        (link.into_socket().unwrap(), frames, Vec::new())
    });
    for (token, (socket, frames, _)) in ends.iter_mut().enumerate() {
        event_loop.register(socket.get_tls(), token).unwrap();
        socket.send(&mut buffers, frames).unwrap();
        assert!(socket.get_tls().get_unsent_bytes() > 0);
    }
    let (deadline, mut ready) = (Instant::now() + Duration::from_secs(120), Vec::new());
    let mut read_link = |socket: &mut LinkSocket, readiness, received: &mut Vec<u8>| {
        socket.get_tls_mut().handle_readiness(readiness)?;
        while socket.get_tls().is_readable() {
            socket.receive(&mut buffers)?;
            while let Some(message) = socket.next_message()? {
                received.extend(message);
            }
        }
        Ok::<_, LinkError>(())
    };
    while ends.iter().any(|end| end.2.len() < expected.len()) {
        event_loop.poll(deadline, &mut ready).unwrap();
        assert!(Instant::now() < deadline);
        for readiness in &ready {
            let (socket, _, received) = &mut ends[readiness.token];
            read_link(socket, *readiness, received).unwrap();
        }
    }
    assert!(ends.iter().all(|end| end.2 == expected));

    let [(mut socket, ..), (mut peer, mut frames, _)] = ends;
    frames.push_encoded(&[b"last"]).unwrap();
    peer.send(&mut TlsBuffers::default(), &mut frames).unwrap();
    drop(peer);
    let mut received = Vec::new();
    let error = loop {
        event_loop.poll(deadline, &mut ready).unwrap();
        if let Err(error) = read_link(&mut socket, ready[0], &mut received) {
            break error;
        }
    };
    assert!(matches!(error, LinkError::Closed), "{error}");
    assert_eq!(received, b"last");
}

#[tokio::test]
async fn corrupt_record_ends_the_link() {
    let [client, server] = open_link().await;
    let socket = client.into_socket().unwrap();
    let record = [&[23, 3, 3, 0, 32][..], &[0; 32]].concat();
    std::io::Write::write_all(&mut socket.get_tls().get_stream(), &record).unwrap();
    let error = server.split(1).0.read_message().await.unwrap_err();
    assert!(error.to_string().contains("decrypt"), "{error}");
}

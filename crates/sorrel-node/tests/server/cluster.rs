//! A loopback cluster with one thread per node, and a minimal gateway.

use std::collections::VecDeque;
use std::thread::JoinHandle;

use sorrel_net::link::{LinkReader, LinkSender};
use sorrel_node::serve_node;
use sorrel_wire::channel::{Channel, Context, PushChain};
use sorrel_wire::frame::{
    DownstreamBody, Failure, GatewayLinkFrame, NodeLinkFrame, Tag, UpstreamBody, UpstreamFrame,
    decode_frames,
};
use sorrel_wire::mailbox::{
    Ack, SubscribeRequest, TokenUpdate, WriteOperation, WriteRequest, WriteResponse,
};
use sorrel_wire::{Cell, ReadAuthorization, ReadKey, ReaderToken};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::deployment::{Deployment, TIMEOUT};

pub struct Cluster {
    running: Vec<Option<(oneshot::Sender<()>, JoinHandle<()>)>>,
    pub deployment: Deployment,
}

pub struct Gateway {
    pub reader: LinkReader,
    pub sender: LinkSender,
    pub channel: Channel,
    received: VecDeque<NodeLinkFrame>,
    tag: Tag,
}

impl Cluster {
    pub async fn start(node_count: usize) -> Self {
        Self::from_deployment(Deployment::create(node_count)).await
    }

    pub async fn from_deployment(deployment: Deployment) -> Self {
        let node_count = deployment.configs.len();
        let mut cluster = Self {
            deployment,
            running: (0..node_count).map(|_| None).collect(),
        };
        (0..node_count).for_each(|index| cluster.start_node(index));
        cluster.deployment.form_cluster().await;
        cluster
    }

    pub fn start_node(&mut self, index: usize) {
        let config = self.deployment.configs[index].clone();
        let (stop, stopped) = oneshot::channel();
        let thread = std::thread::spawn(move || {
            let mut builder = tokio::runtime::Builder::new_current_thread();
            let shutdown = async { stopped.await.unwrap() };
            let runtime = builder.enable_all().build().unwrap();
            runtime.block_on(serve_node(&config, shutdown)).unwrap();
        });
        self.running[index] = Some((stop, thread));
    }

    pub fn stop_node(&mut self, index: usize) {
        if let Some((stop, thread)) = self.running[index].take() {
            let is_clean = stop.send(()).is_ok() && thread.join().is_ok();
            assert!(is_clean || std::thread::panicking(), "node {index} failed");
        }
    }

    pub async fn connect_gateway(&self, index: usize) -> Gateway {
        let (reader, sender) = self.deployment.connect_gateway(index).await;
        Gateway {
            reader,
            sender,
            channel: self.deployment.create_channel(),
            received: VecDeque::new(),
            tag: Tag(0),
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..self.running.len()).for_each(|index| self.stop_node(index));
    }
}

impl Gateway {
    pub async fn append(
        &mut self,
        read_key: &ReadKey,
        append: Vec<Cell>,
    ) -> Result<WriteResponse, Failure> {
        let request = WriteRequest {
            write_key: read_key.derive_write_key(),
            operation: WriteOperation::Update {
                append,
                release: Vec::new(),
            },
        };
        let sealed = self
            .channel
            .seal(Context::Write, &request, &mut rand::rng());
        let request_nonce = sealed.nonce;
        self.send_request(UpstreamBody::Write(self.channel.get_header(), sealed))
            .await;
        match self.receive_body().await {
            DownstreamBody::Response(sealed) => {
                let context = Context::Response { request_nonce };
                Ok(self.channel.open(context, sealed).unwrap())
            }
            DownstreamBody::Failure(failure) => Err(failure),
            body => panic!("expected a response, received {body:?}"),
        }
    }

    /// Subscribes, acks every push, and returns the cells before `caught_up` in ID order.
    pub async fn drain_mailbox(&mut self, read_key: &ReadKey) -> Vec<Cell> {
        let request = SubscribeRequest {
            authorization: ReadAuthorization::Key(read_key.clone()),
            credit_cells: 16,
            should_seal: false,
        };
        let sealed = self
            .channel
            .seal(Context::Subscribe, &request, &mut rand::rng());
        let request_nonce = sealed.nonce;
        self.send_request(UpstreamBody::Subscribe(self.channel.get_header(), sealed))
            .await;
        let mut cells = Vec::new();
        let mut push_chain = PushChain::new(request_nonce);
        loop {
            let DownstreamBody::Push(sealed) = self.receive_body().await else {
                panic!("expected a push");
            };
            let push = push_chain.open_push(&self.channel, sealed).unwrap();
            let ack = Ack {
                cell_ids: push.cells.iter().map(|cell| cell.id).collect(),
                credit_cells: push.cells.len() as u32,
                token_update: Some(TokenUpdate::from_token(ReaderToken([0; 16]))),
            };
            let sealed = self
                .channel
                .seal(Context::Ack { request_nonce }, &ack, &mut rand::rng());
            self.send_body(UpstreamBody::Ack(sealed)).await;
            cells.extend(push.cells);
            if push.is_caught_up {
                break;
            }
        }
        cells.sort_by_key(|cell| cell.id);
        cells
    }

    /// Sends `body` under a new tag.
    pub async fn send_request(&mut self, body: UpstreamBody) {
        self.tag.0 += 1;
        self.send_body(body).await;
    }

    pub async fn receive_body(&mut self) -> DownstreamBody {
        while self.received.is_empty() {
            let message = timeout(TIMEOUT, self.reader.read_message()).await;
            let message = message.unwrap().unwrap();
            self.received
                .extend(decode_frames::<NodeLinkFrame>(&message).map(Result::unwrap));
        }
        match self.received.pop_front() {
            Some(NodeLinkFrame::Forward(frame)) if frame.tag == self.tag => frame.body,
            // A gateway without another node fails a declined write.
            Some(NodeLinkFrame::Redirect { tag, node_ids })
                if tag == self.tag && node_ids.is_empty() =>
            {
                DownstreamBody::Failure(Failure::Unavailable)
            }
            frame => panic!("unexpected frame {frame:?}"),
        }
    }

    async fn send_body(&self, body: UpstreamBody) {
        let frame = GatewayLinkFrame::Forward(UpstreamFrame {
            tag: self.tag,
            body,
        });
        self.sender.send_frame(&frame).await.unwrap();
    }
}

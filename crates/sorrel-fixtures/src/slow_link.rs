//! A loopback TCP forwarder with a limited rate and a delay.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};

const CHUNK_BYTES: usize = 500;

/// It acknowledges and buffers whatever arrives, as a proxy does.
#[derive(Debug, Clone, Copy)]
pub struct SlowLink {
    /// In each direction of each connection.
    pub bytes_per_s: u32,
    /// Added to each round trip.
    pub round_trip: Duration,
    /// After this many bytes, a direction discards the rest silently.
    pub max_bytes: usize,
}

impl SlowLink {
    /// Returns a link that discards nothing.
    pub const fn new(bytes_per_s: u32, round_trip: Duration) -> Self {
        Self {
            bytes_per_s,
            round_trip,
            max_bytes: usize::MAX,
        }
    }

    /// Forwards to `target` until the runtime ends, and returns its own address.
    pub async fn start(self, target: SocketAddr) -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                let server = TcpStream::connect(target).await.unwrap();
                let (client, server) = (client.into_split(), server.into_split());
                tokio::spawn(self.forward_bytes(client.0, server.1));
                tokio::spawn(self.forward_bytes(server.0, client.1));
            }
        });
        address
    }

    async fn forward_bytes(
        self,
        mut input: OwnedReadHalf,
        mut output: OwnedWriteHalf,
    ) -> io::Result<()> {
        output.as_ref().set_nodelay(true)?;
        let (sender, mut chunks) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            let (mut buffer, mut departure_time) = ([0; CHUNK_BYTES], Instant::now());
            while let Ok(length @ 1..) = input.read(&mut buffer).await {
                let duration = Duration::from_secs(length as u64) / self.bytes_per_s;
                departure_time = departure_time.max(Instant::now()) + duration;
                let arrival_time = departure_time + self.round_trip / 2;
                let _ = sender.send((arrival_time, buffer[..length].to_vec()));
            }
        });
        let mut total_bytes = 0;
        while let Some((arrival_time, chunk)) = chunks.recv().await {
            sleep_until(arrival_time).await;
            total_bytes += chunk.len();
            if total_bytes <= self.max_bytes {
                output.write_all(&chunk).await?;
            }
        }
        Ok(())
    }
}

/// Makes Tokio's paused clock advance in small steps, about 50 times as fast as real time.
/// Otherwise it would jump to the next timeout whenever the tasks wait for a socket.
pub fn start_fast_clock() {
    tokio::spawn(async {
        loop {
            sleep(Duration::from_millis(20)).await;
            std::thread::sleep(Duration::from_micros(300));
        }
    });
}

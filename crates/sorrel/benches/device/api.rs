//! The steps through `sorrel_client::Client`.

use std::collections::VecDeque;
use std::time::Instant;

use sorrel_client::{
    Client, ClientEvent, ClientOptions, Cursor, DeviceConfig, Event, InboxContent, SyncOutcome,
};

use crate::step::{Blobs, Measurement, Operation, Step};
use crate::support::{TIMEOUT, open_client, open_offline};
use crate::usage::{read_cpu_seconds, read_peak_memory_mib};

/// Sends whose receipts are not awaited yet. It exceeds the client's own queue.
const MAX_PENDING_SENDS: usize = 4096;

pub async fn measure_step(step: &Step) -> Measurement {
    let pid = std::process::id();
    let read_clocks = || (Instant::now(), read_cpu_seconds(pid));
    let mut start = read_clocks();
    // The clients stay open to the end, because the CPU time covers live threads only.
    let mut clients = vec![match step.operation {
        Operation::Join => {
            let (url, config) = (step.relay_url.parse().unwrap(), DeviceConfig::default());
            let options = ClientOptions {
                is_online: false,
                ..ClientOptions::default()
            };
            let client = Client::link(&step.directory, &url, config, options);
            client.await.unwrap()
        }
        _ => open_client(&step.directory).await,
    }];
    let client = clients[0].clone();
    match step.operation {
        Operation::Send => {
            client.flush().await.unwrap();
            start = read_clocks();
            send_blobs(&client, step.blobs).await;
        }
        Operation::Drain => sync_inbox(&client, step.blobs).await,
        Operation::Release => client.flush().await.unwrap(),
        Operation::Repair => follow_inbox(&client, step.blobs).await,
        Operation::Join => {
            let adder = open_offline(&step.author_directory).await;
            adder
                .add_device(client.get_link_code().unwrap())
                .await
                .unwrap();
            adder.flush().await.unwrap();
            clients.push(adder);
            sync_inbox(&client, step.blobs).await;
        }
    }
    let measurement = Measurement {
        elapsed_s: start.0.elapsed().as_secs_f64(),
        cpu_s: read_cpu_seconds(pid) - start.1,
        peak_memory_mib: read_peak_memory_mib(pid),
    };
    for client in clients {
        client.close().await;
    }
    measurement
}

/// Sends `blobs` from a device that has sent none, and waits until they are sent.
pub async fn send_blobs(client: &Client, blobs: Blobs) {
    let mut pending_sends = VecDeque::new();
    for seq in 1..=blobs.count {
        let key = seq.to_string();
        let pending_send = client.start_send(Some(&key), blobs.generate_blob(seq));
        pending_sends.push_back(pending_send.await.unwrap());
        if pending_sends.len() > MAX_PENDING_SENDS {
            pending_sends.pop_front().unwrap().await.unwrap();
        }
    }
    for pending_send in pending_sends {
        pending_send.await.unwrap();
    }
    client.wait_until_sent(blobs.count).await.unwrap();
}

async fn sync_inbox(client: &Client, blobs: Blobs) {
    let outcome = client.sync_once(TIMEOUT).await.unwrap();
    assert!(matches!(outcome, SyncOutcome::Synced), "{outcome:?}");
    let mut reader = InboxVerifier::default();
    assert!(reader.verify_new_entries(client, blobs).await);
}

/// A restored device does not know that it lacks blobs, so `sync_once` could return before them.
async fn follow_inbox(client: &Client, blobs: Blobs) {
    let mut events = client.subscribe_events(usize::MAX).await.unwrap();
    let mut reader = InboxVerifier::default();
    while !reader.verify_new_entries(client, blobs).await {
        let inbox_advanced = ClientEvent::Device(Event::InboxAdvanced);
        while events.receive_event().await.unwrap() != inbox_advanced {}
    }
}

#[derive(Default)]
struct InboxVerifier {
    cursor: Option<Cursor>,
    seq: u64,
}

impl InboxVerifier {
    /// Reads to the end of the inbox. Returns whether that has all of `blobs`.
    async fn verify_new_entries(&mut self, client: &Client, blobs: Blobs) -> bool {
        loop {
            let page = client.read_inbox(self.cursor, 1024).await.unwrap();
            if page.is_empty() {
                return self.seq == blobs.count;
            }
            for entry in page {
                let InboxContent::Blob { seq, data, .. } = &entry.content else {
                    panic!("the inbox reports a loss: {entry:?}");
                };
                blobs.verify_entry(self.seq, *seq, data);
                (self.cursor, self.seq) = (Some(entry.cursor), *seq);
            }
        }
    }
}

//! What a relay's files and logs reveal about a group.

use std::fs;
use std::path::Path;

use base64::prelude::{BASE64_STANDARD_NO_PAD, Engine};

use crate::support::*;

/// Returns the description of each needle that occurs in a file below `directory`.
fn find_needles<'needles>(
    directory: &Path,
    needles: &'needles [(String, Vec<u8>)],
) -> Vec<&'needles str> {
    let mut descriptions = Vec::new();
    for entry in fs::read_dir(directory).unwrap() {
        let path = entry.unwrap().path();
        if path.is_dir() {
            descriptions.extend(find_needles(&path, needles));
            continue;
        }
        let content = fs::read(&path).unwrap();
        let is_found = |needle: &[u8]| memchr::memmem::find(&content, needle).is_some();
        let matches = needles.iter().filter(|(_, needle)| is_found(needle));
        descriptions.extend(matches.map(|(description, _)| description.as_str()));
    }
    descriptions
}

#[tokio::test]
async fn keeps_plaintext_keys_device_ids_and_names_out_of_relay_files() {
    let mut relay = TestRelay::start().await;
    let names = ["astrid-phone", "solveig-laptop", "family-tablet"];
    let clients = relay.create_group(names, LONG_RELEASE_AFTER).await;
    clients[1].close().await;
    let (key, plaintext) = ("idempotency-key-7", "the spare key is under the mat. ");
    let receipt = clients[0]
        .send(Some(key), plaintext.repeat(200))
        .await
        .unwrap();
    run_with_timeout(clients[0].wait_until_sent(receipt.seq))
        .await
        .unwrap();
    wait_for_inbox(&clients[2], 1).await;
    assert!(relay.count_stored_cells().await >= 3 * 6);

    let mut secrets = vec![
        ("plaintext".to_owned(), plaintext.as_bytes().to_vec()),
        ("idempotency key".to_owned(), key.into()),
    ];
    for (client, name) in clients.iter().zip(names) {
        secrets.push((format!("name {name}"), name.into()));
        secrets.push((format!("ID of {name}"), client.get_device_id().0.into()));
        // A link code has the device's public keys and its mailbox's write key.
        let code = client.get_link_code().to_string().to_uppercase();
        let code: Vec<u8> = code.bytes().filter(u8::is_ascii_alphanumeric).collect();
        for chunk in code.rchunks_exact(24) {
            secrets.push((format!("link code of {name}"), chunk.to_ascii_lowercase()));
        }
        client.close().await;
    }
    let needles: Vec<_> = (secrets.into_iter())
        .flat_map(|(description, secret)| {
            let hexadecimal = data_encoding::HEXLOWER.encode(&secret).into_bytes();
            let base64 = BASE64_STANDARD_NO_PAD.encode(&secret).into_bytes();
            [secret, hexadecimal, base64].map(|needle| (description.clone(), needle))
        })
        .collect();

    // A kill keeps the write-ahead logs, which a clean stop would empty.
    for index in 0..3 {
        let node = sorrel::cluster::ProcessId::Node(index);
        relay.cluster.kill(node).await.unwrap();
    }
    assert_eq!(find_needles(&relay.get_path("cluster"), &needles), [""; 0]);

    // The same search does find them where they are stored in the clear.
    let found = find_needles(&relay.get_path(names[2]), &needles);
    for expected_description in ["plaintext", "name astrid-phone", "ID of astrid-phone"] {
        assert!(found.contains(&expected_description), "{found:?}");
    }
}

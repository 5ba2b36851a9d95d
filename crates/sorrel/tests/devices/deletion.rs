//! `delete`, and `send --replaces`.

use crate::support::command::*;
use crate::support::*;

#[tokio::test]
async fn deleted_and_replaced_blobs_leave_the_files_of_every_device() {
    let relay = TestRelay::start().await;
    let url = relay.get_url().to_string();
    let directories @ [phone, laptop, tablet] =
        &["phone", "laptop", "tablet"].map(|name| relay.get_path(name));
    run_command("create", phone, &["--relay", &url])
        .await
        .expect_success();
    let add_device = async |directory| {
        let code = run_command("link", directory, &["--relay", &url])
            .await
            .expect_success();
        run_command("add", phone, &[&code]).await.expect_success();
    };
    let send_blob = async |data: &str, arguments: &[&str]| {
        let output = run_command_with_input("send", phone, arguments, data.as_bytes()).await;
        output
            .expect_success()
            .split_once("id=")
            .unwrap()
            .1
            .to_owned()
    };
    add_device(laptop).await;
    let message_id = send_blob("secret message", &[]).await;
    let version_id = send_blob("secret version", &["--retain"]).await;
    assert_eq!(receive_events(laptop, &[]).await.len(), 2);
    let output = run_command("delete", phone, &[&message_id, &"01".repeat(56)]).await;
    output.expect_failure("no blob with id=0101");

    send_blob("last version", &["--retain", "--replaces", &version_id]).await;
    run_command("delete", phone, &[&message_id])
        .await
        .expect_success();
    add_device(tablet).await;

    for directory in [laptop, tablet] {
        let events = receive_events(directory, &[]).await;
        let kinds = Vec::from_iter(events.iter().map(|event| &event["event"]));
        assert_eq!(kinds, ["erased", "blob", "deletion", "deletion"]);
        assert_eq!([&events[0]["first_seq"], &events[0]["last_seq"]], [1, 2]);
        assert_eq!(
            [&events[2]["ids"][0], &events[3]["ids"][0]],
            [&version_id, &message_id]
        );
    }
    for directory in directories {
        let files = sorrel_fixtures::read_files(directory);
        let contains = |text: &[u8]| {
            (files.values()).any(|bytes| bytes.windows(text.len()).any(|window| window == text))
        };
        assert!(
            contains(b"last version")
                && !contains(b"secret message")
                && !contains(b"secret version")
        );
    }
}

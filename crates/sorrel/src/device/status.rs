//! `status`. It reads the directory and does not connect.

use std::io::{self, Write};

use anyhow::Context;
use serde_json::{Value, json};
use sorrel_client::{Client, Status};

use super::arguments::StatusArguments;
use super::formatting::{escape_text, write_json_line};
use crate::output::OUTPUT_ERROR;

pub async fn print_status(arguments: StatusArguments) -> anyhow::Result<()> {
    let command = async |client: &Client| {
        let status = client.get_status().await?;
        let mut output = io::stdout().lock();
        let result = if arguments.json {
            write_json_line(&mut output, &build_json(&status))
        } else if status.members.is_empty() {
            let (device_id, code) = (status.device_id, client.get_link_code());
            writeln!(
                output,
                "device   {device_id}\nIn no group as of its last sync. Run `sorrel device add` on a \
                 member with this link code, then `sorrel device recv` here:\n{code}"
            )
        } else {
            write_table(&mut output, &status)
        };
        result.context(OUTPUT_ERROR)
    };
    arguments.device.run_with_client(command).await
}

fn build_json(status: &Status) -> Value {
    let members = status.members.iter().map(|member| {
        json!({
            "id": member.device_id.to_string(),
            "name": member.name,
            "queued": member.queued_count,
            "sent": member.sent_count,
            "delivered": member.delivered_count,
            "refusal": member.refusal,
        })
    });
    json!({
        "id": status.device_id.to_string(),
        "members": members.collect::<Vec<_>>(),
        "outbox": {
            "queued": status.queued_count,
            "sent": status.sent_count,
            "delivered": status.delivered_count,
        },
        "inbox": status.inbox_count,
        "missing": status.missing_count,
    })
}

fn write_table(output: &mut impl Write, status: &Status) -> io::Result<()> {
    writeln!(
        output,
        "device   {}\ninbox    {} blobs, {} missing\noutbox   {} queued, {} sent, {} delivered\n",
        status.device_id,
        status.inbox_count,
        status.missing_count,
        status.queued_count,
        status.sent_count,
        status.delivered_count,
    )?;
    writeln!(output, "{:32}   QUEUED     SENT DELIVERED  NAME", "MEMBER")?;
    for member in &status.members {
        let (device_id, name) = (member.device_id, escape_text(&member.name));
        if device_id == status.device_id {
            writeln!(output, "{device_id} {:>27}  {name}", "(this device)")?;
            continue;
        }
        let refusal = member
            .refusal
            .map(|reason| format!("  (refused: {reason})"));
        writeln!(
            output,
            "{device_id} {:8} {:8} {:9}  {name}{}",
            member.queued_count,
            member.sent_count,
            member.delivered_count,
            refusal.unwrap_or_default(),
        )?;
    }
    Ok(())
}

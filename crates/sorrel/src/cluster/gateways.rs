//! Removes gateways, and checks what the running ones have loaded.
//!
//! Gateways report to the nodes, so no check goes through a load balancer, and each check also covers
//! the processes that the directory does not list.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use sorrel_control::{GATEWAY_REPORT_LIFETIME, GatewayStatus};
use sorrel_net::{AccessToken, Credentials};
use sorrel_wire::discovery::GatewayReport;
use tokio::time::sleep;

use super::layout::{Layout, TLS_FILE_NAME};
use super::progress::get_poll_interval;
use super::summary::GatewayEntry;
use crate::output::print_note;

/// By then, the last report of a process that had stopped before has expired.
const REPORT_TIMEOUT: Duration = GATEWAY_REPORT_LIFETIME.saturating_add(Duration::from_secs(5));

/// By then, a process that the directory does not list has reported, and one that was just sent
/// SIGHUP has reloaded.
const MIN_CHECK_DURATION: Duration = Duration::from_secs(2);

/// Removes the gateways from the list, and from the URL unless it has a public address.
pub(super) fn remove_gateways(layout: &mut Layout, gateway_ids: &BTreeSet<u32>) -> Result<()> {
    let summary = &mut layout.summary;
    for gateway_id in gateway_ids {
        ensure!(
            summary.has_gateway(*gateway_id) || summary.removed_gateway_ids.contains(gateway_id),
            "the cluster has no gateway-{gateway_id}"
        );
    }
    let (removed, remaining): (Vec<_>, Vec<_>) = (summary.gateways.iter().cloned())
        .partition(|entry| gateway_ids.contains(&entry.gateway_id));
    ensure!(
        !remaining.is_empty(),
        "no gateway would remain; run `sorrel cluster add-gateway` first"
    );
    (summary.removed_gateway_ids).extend(removed.iter().map(|entry| entry.gateway_id));
    summary.set_gateways(remaining);
    for id in removed.iter().map(GatewayEntry::get_process_id) {
        match Credentials::load(&layout.get_process_directory(id).join(TLS_FILE_NAME)) {
            Ok(credentials) => {
                let digest = credentials.compute_certificate_digest();
                (layout.summary.record.removed_certificate_digests).insert(digest);
            }
            Err(error) => print_note(format_args!(
                "warning: the certificate of {id} cannot be revoked, so erase its machine: {error}"
            )),
        }
    }
    layout.save_summary()?;
    layout.update_gateway_configs()
}

/// Succeeds once a running gateway reports that it accepts one of `tokens`.
pub(super) async fn confirm_tokens(layout: &Layout, tokens: &[AccessToken]) -> Result<()> {
    let digests = Vec::from_iter(tokens.iter().map(AccessToken::compute_digest));
    let operator = layout.build_operator()?;
    let started_at = Instant::now();
    loop {
        let status = operator.query_status().await;
        let mut accepted =
            (status.gateways.iter()).flat_map(|gateway| &gateway.report.token_digests);
        if accepted.any(|digest| digests.contains(digest)) {
            return Ok(());
        }
        ensure!(
            started_at.elapsed() < REPORT_TIMEOUT,
            "no running gateway confirmed the directory's access token within \
             timeout={REPORT_TIMEOUT:?}; start one, and copy its gateway-N back"
        );
        sleep(get_poll_interval(&status)).await;
    }
}

/// Succeeds once each listed gateway has reported since this call began, and no running process has
/// a problem. A listed gateway that is down fails the check, because it may start with an old file.
pub(super) async fn check_gateways(
    layout: &Layout,
    find_problem: impl Fn(&GatewayReport) -> Option<String>,
) -> Result<()> {
    let operator = layout.build_operator()?;
    let started_at = Instant::now();
    loop {
        let elapsed = started_at.elapsed();
        let status = operator.query_status().await;
        ensure!(
            status.map.is_some(),
            "no node answers, and gateways report through the nodes"
        );
        let is_new =
            |gateway: &GatewayStatus| u128::from(gateway.report_age_ms) < elapsed.as_millis();
        let mut silent_ids: BTreeSet<_> =
            (layout.summary.gateways.iter().map(|entry| entry.gateway_id)).collect();
        let mut old_problem = None;
        for gateway in &status.gateways {
            let gateway_id = gateway.report.gateway_id;
            let problem = find_problem(&gateway.report).map(|problem| {
                match layout.summary.has_gateway(gateway_id) {
                    true => format!("gateway-{gateway_id} {problem}"),
                    false => format!("gateway-{gateway_id} was removed but still runs; stop it"),
                }
            });
            match (problem, is_new(gateway)) {
                (Some(problem), true) if elapsed >= MIN_CHECK_DURATION => bail!(problem),
                // The process may have reloaded or stopped since.
                (Some(problem), _) => old_problem = Some(problem),
                (None, true) => drop(silent_ids.remove(&gateway_id)),
                (None, false) => {}
            }
        }
        match old_problem {
            None if silent_ids.is_empty() && elapsed >= MIN_CHECK_DURATION => return Ok(()),
            _ if elapsed < REPORT_TIMEOUT => sleep(get_poll_interval(&status)).await,
            Some(problem) => bail!(problem),
            None => bail!(
                "gateway_ids={:?} did not report within timeout={REPORT_TIMEOUT:?}; start them, or \
                 run `sorrel cluster remove-gateway` if they are gone for good",
                Vec::from_iter(silent_ids)
            ),
        }
    }
}

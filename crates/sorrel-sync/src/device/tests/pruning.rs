//! What the storage still has of a pruned blob.

use super::fixture::Fixture;
use crate::database::{Key, Table};
use crate::history::StoredRecord;
use crate::message::BranchSummary;

#[test]
fn erases_salt_of_pruned_blob() {
    let (mut fixture, peers) = Fixture::join_group();
    let author = peers.founder.device_id;
    let (mut cells, head) = fixture.seal_record(&peers.founder, &peers.founder);
    cells.extend(fixture.seal_status(&peers.founder, |status| {
        let lags = Some(Vec::new());
        status.report.summaries = vec![BranchSummary { author, head, lags }];
    }));
    fixture.deliver_cells(cells);
    let device = &mut fixture.device;
    let cursor = device.read_inbox(None, 1).unwrap()[0].cursor;
    assert_eq!(device.prune(Some(cursor)).unwrap(), 1);

    let records = (device.database).scan_prefix::<StoredRecord>(Key::new(Table::Record), 9);
    let salts: Vec<_> = (records.unwrap().iter())
        .map(|(_, record)| record.payload_salt)
        .collect();
    assert_eq!(salts, [None]);
}

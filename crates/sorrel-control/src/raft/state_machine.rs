//! The cluster map as a Raft state machine. It lives in memory, and only its snapshots are saved.

use std::io;
use std::sync::{Arc, Mutex};

use futures_util::{Stream, TryStreamExt};
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::type_config::alias::{LogIdOf, SnapshotMetaOf, SnapshotOf, StoredMembershipOf};
use openraft::{EntryPayload, OptionalSend, RaftSnapshotBuilder, Snapshot, StoredMembership};

use super::store::StoredSnapshot;
use super::{Command, GroupStore, Types};
use crate::core_port::CoreHandle;
use crate::protocol::Outcomes;
use sorrel_relay::map::ClusterMap;

/// `None` until the group's first map is committed.
pub type SnapshotData = Option<Arc<ClusterMap>>;

/// Cloning shares the state.
#[derive(Clone)]
pub struct StateMachine {
    applied: Arc<Mutex<StoredSnapshot>>,
    store: GroupStore,
    core: CoreHandle,
}

pub struct SnapshotBuilder {
    snapshot: StoredSnapshot,
    store: GroupStore,
}

impl StateMachine {
    pub fn new(store: GroupStore, core: CoreHandle) -> Self {
        Self {
            applied: Arc::new(Mutex::new(store.find_snapshot().unwrap_or_default())),
            store,
            core,
        }
    }

    pub fn find_map(&self) -> Option<Arc<ClusterMap>> {
        self.get_applied().map
    }

    fn get_applied(&self) -> StoredSnapshot {
        self.applied.lock().expect("not poisoned").clone()
    }

    async fn publish_state(&self, state: StoredSnapshot) {
        let map = state.map.clone();
        *self.applied.lock().expect("not poisoned") = state;
        if let Some(map) = map {
            self.core.install_map(map).await;
        }
    }
}

impl RaftStateMachine<Types> for StateMachine {
    type SnapshotData = SnapshotData;
    type SnapshotBuilder = SnapshotBuilder;

    async fn applied_state(
        &mut self,
    ) -> io::Result<(Option<LogIdOf<Types>>, StoredMembershipOf<Types>)> {
        let meta = self.get_applied().meta;
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + OptionalSend,
    {
        let mut state = self.get_applied();
        let mut responses = Vec::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            state.meta.last_log_id = Some(entry.log_id);
            let mut outcomes = Outcomes::new();
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(command) => outcomes = apply_command(&mut state.map, command),
                EntryPayload::Membership(membership) => {
                    state.meta.last_membership =
                        StoredMembership::new(Some(entry.log_id), membership);
                }
            }
            responses.extend(responder.map(|responder| (responder, outcomes)));
        }
        self.publish_state(state).await;
        for (responder, outcomes) in responses {
            responder.send(outcomes);
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> SnapshotBuilder {
        SnapshotBuilder {
            snapshot: self.get_applied(),
            store: self.store.clone(),
        }
    }

    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<Types>,
        map: SnapshotData,
    ) -> io::Result<()> {
        let meta = meta.clone();
        let snapshot = StoredSnapshot { meta, map };
        self.store.save_snapshot(snapshot.clone()).await?;
        self.publish_state(snapshot).await;
        Ok(())
    }

    async fn get_current_snapshot(
        &mut self,
    ) -> io::Result<Option<SnapshotOf<Types, SnapshotData>>> {
        Ok(self.store.find_snapshot().map(Into::into))
    }
}

impl RaftSnapshotBuilder<Types> for SnapshotBuilder {
    type SnapshotData = SnapshotData;

    async fn build_snapshot(&mut self) -> io::Result<SnapshotOf<Types, SnapshotData>> {
        self.store.save_snapshot(self.snapshot.clone()).await?;
        Ok(self.snapshot.clone().into())
    }
}

impl From<StoredSnapshot> for SnapshotOf<Types, SnapshotData> {
    fn from(stored: StoredSnapshot) -> Self {
        Snapshot {
            meta: stored.meta,
            snapshot: stored.map,
        }
    }
}

pub(super) fn apply_command(state: &mut SnapshotData, command: Command) -> Outcomes {
    match (state.as_mut(), command) {
        (Some(map), Command::Change(changes)) => {
            let map = Arc::make_mut(map);
            return (changes.iter().map(|change| map.apply_change(change))).collect();
        }
        (None, Command::Change(_)) => {}
        (None, Command::Install(first_map)) => *state = Some(first_map),
        // The log has lost entries. A member that had applied them may be ahead of `seen_map`, and
        // must end with the same map as the others, so only an earlier restoration prevents this.
        (Some(map), Command::Install(seen_map)) => {
            if !map.supersedes(&seen_map) {
                *map = seen_map;
                Arc::make_mut(map).supersede_descendants();
            }
        }
    }
    Outcomes::new()
}

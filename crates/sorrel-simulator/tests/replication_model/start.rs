//! The start rule, for one shard and one write, which stands for a cell, a seal or a Paxos promise.
//!
//! Node `B` runs the rule. At any step it can crash, lose power, stop cleanly, take a snapshot, or be
//! restored, also to the disk that the last restore has replaced. The other nodes keep their disks and vote
//! with anyone, which only adds executions. No step is forced, so every partition and pause is covered.

mod generations;
mod tests;

use stateright::{Model, Property};

use self::generations::Increment;

const IS_WRITE_VISIBLE: &str = "every majority of voters has a confirmed write";
const CAN_RECOVER: &str = "B votes again after a rollback past a confirmed write";

const MAX_NODE_COUNT: usize = 5;

/// Bit `i` stands for the node with index `i`.
type Nodes = u8;

const A: Nodes = 1;
const B: Nodes = 2;
const C: Nodes = 4;
const D: Nodes = 8;
const E: Nodes = 16;

#[derive(Debug, Clone, Copy)]
struct StartModel {
    /// The replicas before and after the move. They are equal if there is none.
    replicas: [Nodes; 2],
    /// The witnesses of `B` before and after the map changes.
    witnesses: [Nodes; 2],
    /// Bounds the search.
    max_generation: u8,
    /// The write and each increment are single steps, and use only the smallest quorums. A node that has
    /// yet to pull drops no partner.
    is_coarse: bool,
    /// What may happen to the disk of the last witness.
    witness_fault: Option<WitnessFault>,
    omitted_rule: Option<Rule>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Rule {
    VoteNeedsPartners,
    AdditionNeedsGeneration,
    UnprovenStartNeedsMajority,
    HalfNeedsTieBreaker,
    HigherGenerationNeedsAllHolders,
    DepartedPartnerNeedsAllHolders,
    /// A record without partners does not prove a start.
    StopRecordNeedsWitnesses,
    StopKeepsStartPulls,
    /// A node confirms no append before its start pulls.
    VoteNeedsStartPulls,
    /// A vote names the last process of `B` that its voter has heard. No vote expires, so clocks may stand still.
    VoteNamesProcesses,
    WitnessNeedsEntry,
    JoinNeedsGeneration,
    /// An assumption: no snapshot includes the memory of the process.
    RestoreEndsProcess,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum WitnessFault {
    Erased,
    Restored,
}

/// A version of the map.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Initial,
    /// The target joins, in the next epoch.
    Joining,
    Joined,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Hash)]
struct Disk {
    generation: u8,
    witnesses: Nodes,
    /// One node or none.
    tie_breaker: Nodes,
    partners: Nodes,
    start_pull: StartPull,
    /// The generation came with a map of the next epoch.
    is_next_epoch_witnessed: bool,
    has_write: bool,
    phase: Phase,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Hash)]
enum StartPull {
    #[default]
    None,
    Partners(Nodes),
    AllHolders,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Hash)]
enum Process {
    /// It has no runtime file, and has not stored a generation.
    Unproven,
    Proven,
    #[default]
    Running,
}

/// The arrays are indexed by node. `disk` has the phase and the write of `B`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Hash)]
struct State {
    disk: Disk,
    snapshot: Disk,
    process: Process,
    pulled: Nodes,
    entries: [Option<u8>; MAX_NODE_COUNT],
    phases: [Phase; MAX_NODE_COUNT],
    committed_phase: Phase,
    join_sources: Nodes,
    stored: Nodes,
    /// The votes that the coordinator has, each with whether it is of the next epoch, and its partners.
    votes: [Option<(bool, Nodes)>; MAX_NODE_COUNT],
    /// The coordinator's vote of `B` is from an earlier process.
    is_vote_outdated: bool,
    /// The nodes that have heard a later process than that one.
    informed: Nodes,
    is_confirmed: bool,
}

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    Vote(Nodes),
    Confirm(Nodes),
    Increment(Increment),
    AddLocally,
    DropPartner(Nodes),
    Pull(Nodes),
    PullFromMajority(Nodes),
    Kill,
    /// With a tie breaker or none.
    Stop(Nodes),
    CutPower,
    TakeSnapshot,
    Restore,
    ExchangeDiskAndSnapshot,
    FailWitness(WitnessFault),
    CommitNextPhase,
    ReceiveMap(Nodes),
    JoinFrom(Nodes),
}

impl Model for StartModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let disk = Disk {
            witnesses: self.witnesses[0],
            partners: if self.replicas[0] & B == 0 {
                0
            } else {
                self.replicas[0] & !B
            },
            ..Disk::default()
        };
        vec![State {
            disk,
            snapshot: disk,
            entries: std::array::from_fn(|index| (disk.witnesses >> index & 1 == 1).then_some(0)),
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let holders = self.list_holders(Phase::Joining);
        let voters = self.list_voting_nodes(state);
        let majorities =
            list_subsets(voters).filter(|nodes| nodes.count_ones() == self.get_quorum_size());
        if !state.is_confirmed {
            actions.extend(
                list_members(voters)
                    .filter(|_| !self.is_coarse)
                    .map(Action::Vote),
            );
            let majorities =
                list_subsets(holders).filter(|nodes| nodes.count_ones() == self.get_quorum_size());
            actions.extend(majorities.map(Action::Confirm));
        }
        actions.extend(
            self.list_increments(state)
                .into_iter()
                .map(Action::Increment),
        );
        if state.process == Process::Running {
            if !self.is_coarse || state.disk.start_pull == StartPull::None {
                actions.extend(list_members(state.disk.partners).map(Action::DropPartner));
            }
            actions.extend(
                (!self.applies(Rule::AdditionNeedsGeneration)).then_some(Action::AddLocally),
            );
            if state.disk.start_pull != StartPull::None {
                actions.extend(
                    list_members(self.list_start_sources(state) & !state.pulled).map(Action::Pull),
                );
                actions.extend(
                    majorities
                        .filter(|nodes| nodes & B == 0)
                        .map(Action::PullFromMajority),
                );
            }
            if state.disk.witnesses.count_ones().is_multiple_of(2) {
                actions.extend(list_members(state.disk.witnesses).map(Action::Stop));
            }
        }
        actions.extend([Action::Kill, Action::Stop(0), Action::CutPower]);
        actions.extend([
            Action::TakeSnapshot,
            Action::Restore,
            Action::ExchangeDiskAndSnapshot,
        ]);
        actions.extend(self.witness_fault.map(Action::FailWitness));
        if self.replicas[0] != self.replicas[1] || self.witnesses[0] != self.witnesses[1] {
            actions.push(Action::CommitNextPhase);
            actions.extend(list_members(holders).map(Action::ReceiveMap));
            actions.extend(list_members(self.replicas[0]).map(Action::JoinFrom));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = *previous;
        match action {
            Action::Vote(node) => self.cast_vote(&mut state, node),
            Action::Confirm(nodes) => self.confirm_write(&mut state, nodes)?,
            Action::Increment(increment) => self.apply_increment(&mut state, increment),
            Action::AddLocally => state.disk.partners = self.list_holders(state.disk.phase) & !B,
            Action::DropPartner(node) => state.disk.partners &= !node,
            Action::Pull(node) => {
                self.pull_shard(&mut state, node)?;
                if self.list_start_sources(&state) & !state.pulled == 0 {
                    state.finish_start_pull();
                }
            }
            Action::PullFromMajority(nodes) => {
                list_members(nodes).try_for_each(|node| self.pull_shard(&mut state, node))?;
                state.finish_start_pull();
            }
            Action::Kill => self.restart_process(&mut state, true),
            Action::Stop(tie_breaker) => {
                if state.process == Process::Running {
                    state.disk.tie_breaker = tie_breaker;
                }
                if !self.applies(Rule::StopKeepsStartPulls) {
                    state.finish_start_pull();
                }
                self.restart_process(&mut state, true);
            }
            Action::CutPower => self.restart_process(&mut state, false),
            // Each restore would convert the snapshot, and doing that now merges equivalent states.
            Action::TakeSnapshot if self.applies(Rule::RestoreEndsProcess) => {
                state.snapshot = state.disk.require_start_pull()
            }
            Action::TakeSnapshot => state.snapshot = state.disk,
            Action::Restore => {
                state.disk = state.snapshot;
                if self.applies(Rule::RestoreEndsProcess) {
                    self.restart_process(&mut state, false);
                }
            }
            Action::ExchangeDiskAndSnapshot => {
                (state.disk, state.snapshot) = (state.snapshot, state.disk.require_start_pull());
                self.restart_process(&mut state, false);
            }
            Action::FailWitness(fault) => {
                state.entries[self.witnesses[0].ilog2() as usize] =
                    (fault == WitnessFault::Restored).then_some(0);
            }
            Action::CommitNextPhase => {
                let is_joined = state.join_sources.count_ones() >= self.get_quorum_size();
                (state.committed_phase == Phase::Initial || is_joined).then_some(())?;
                (state.committed_phase, state.join_sources) = (state.committed_phase.get_next(), 0);
            }
            Action::ReceiveMap(node) => {
                let phase = state.get_phase(node).get_next().min(state.committed_phase);
                self.install_map(&mut state, node, phase);
            }
            Action::JoinFrom(node) => self.join_from(&mut state, node)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(IS_WRITE_VISIBLE, |model: &Self, state: &State| {
                let lacking = model.list_voting_nodes(state) & !state.list_nodes_with_write();
                let count_lacking = |is_next| {
                    list_members(lacking)
                        .filter(|node| state.is_in_next_epoch(*node) == is_next)
                        .count()
                };
                !state.is_confirmed
                    || count_lacking(false).max(count_lacking(true))
                        < model.get_quorum_size() as usize
            }),
            Property::sometimes(CAN_RECOVER, |model: &Self, state: &State| {
                state.is_confirmed
                    && model.list_voting_nodes(state) & state.list_nodes_with_write() & B != 0
                    && state.disk.generation > state.snapshot.generation
                    && !state.snapshot.has_write
            }),
        ]
    }
}

impl StartModel {
    fn applies(&self, rule: Rule) -> bool {
        self.omitted_rule != Some(rule)
    }

    fn get_quorum_size(&self) -> u32 {
        self.replicas[0].count_ones() / 2 + 1
    }

    fn list_holders(&self, phase: Phase) -> Nodes {
        match phase {
            Phase::Initial => self.replicas[0],
            Phase::Joining => self.replicas[0] | self.replicas[1],
            Phase::Joined => self.replicas[1],
        }
    }

    /// Returns the nodes that vote according to their own maps.
    fn list_voting_nodes(&self, state: &State) -> Nodes {
        let is_voting = |node: &Nodes| {
            let voters = match state.get_phase(*node) {
                Phase::Joining => self.replicas[0] & self.replicas[1],
                phase => self.list_holders(phase),
            };
            voters & node != 0 && (*node != B || self.is_caught_up(state))
        };
        list_members(self.list_holders(Phase::Joining))
            .filter(is_voting)
            .sum()
    }

    fn is_caught_up(&self, state: &State) -> bool {
        state.process == Process::Running
            && (state.disk.start_pull == StartPull::None
                || !self.applies(Rule::VoteNeedsStartPulls))
    }

    fn cast_vote(&self, state: &mut State, node: Nodes) {
        let is_restricted = node == B && self.applies(Rule::VoteNeedsPartners);
        let partners = if is_restricted {
            state.disk.partners | B
        } else if state.informed & node != 0 {
            !B
        } else {
            Nodes::MAX
        };
        if node == B {
            (state.is_vote_outdated, state.informed) = (false, 0);
        }
        state.votes[get_index(node)] = Some((state.is_in_next_epoch(node), partners));
        state.store_write(node);
    }

    fn confirm_write(&self, state: &mut State, nodes: Nodes) -> Option<()> {
        if self.is_coarse {
            for node in list_members(nodes & self.list_voting_nodes(state)) {
                self.cast_vote(state, node);
            }
        }
        let (expected_epoch, _) = state.votes[get_index(nodes)]?;
        for node in list_members(nodes) {
            let (epoch, partners) = state.votes[get_index(node)]?;
            (epoch == expected_epoch && nodes & !partners == 0).then_some(())?;
        }
        (state.is_confirmed, state.votes) = (true, Default::default());
        (state.is_vote_outdated, state.informed) = (false, 0);
        Some(())
    }

    /// Ends the process, and starts the next as far as it gets without another node.
    fn restart_process(&self, state: &mut State, keeps_runtime_file: bool) {
        let is_trusted_stop = state.disk.partners == 0
            && state.disk.start_pull == StartPull::None
            && !self.applies(Rule::StopRecordNeedsWitnesses);
        if (keeps_runtime_file && state.process != Process::Unproven) || is_trusted_stop {
            (state.process, state.disk.partners) = (Process::Proven, 0);
        } else {
            (state.process, state.disk) = (Process::Unproven, state.disk.require_start_pull());
        }
        state.pulled = 0;
        state.is_vote_outdated = state.votes[get_index(B)].is_some();
        if self.replicas[0] & B == 0 {
            state.join_sources = 0;
        }
    }

    fn list_start_sources(&self, state: &State) -> Nodes {
        match state.disk.start_pull {
            StartPull::None => 0,
            StartPull::Partners(nodes) => nodes,
            StartPull::AllHolders => self.list_holders(state.disk.phase) & !B,
        }
    }

    fn pull_shard(&self, state: &mut State, node: Nodes) -> Option<()> {
        let is_holder = self.list_holders(state.get_phase(node)) & node != 0;
        (is_holder && state.is_in_next_epoch(node) == state.is_in_next_epoch(B)).then_some(())?;
        if state.is_vote_outdated && self.applies(Rule::VoteNamesProcesses) {
            state.informed |= node;
        }
        state.disk.has_write |= state.stored & node != 0;
        state.pulled |= node;
        Some(())
    }

    fn install_map(&self, state: &mut State, node: Nodes, phase: Phase) {
        if phase <= state.get_phase(node) {
            return;
        }
        if node != B {
            return state.phases[get_index(node)] = phase;
        }
        let (disk, holders) = (&mut state.disk, self.list_holders(phase));
        (disk.phase, state.pulled) = (phase, 0);
        disk.partners &= holders;
        if holders & B == 0 {
            (disk.partners, disk.start_pull) = (0, StartPull::None);
        } else if matches!(disk.start_pull, StartPull::Partners(nodes) if nodes & !holders != 0) {
            disk.start_pull = match self.applies(Rule::DepartedPartnerNeedsAllHolders) {
                true => StartPull::AllHolders,
                false => StartPull::None,
            };
        }
    }

    fn join_from(&self, state: &mut State, source: Nodes) -> Option<()> {
        let target = self.replicas[1] & !self.replicas[0];
        (target != 0 && state.committed_phase == Phase::Joining).then_some(())?;
        [source, target]
            .iter()
            .all(|node| state.get_phase(*node) == Phase::Joining)
            .then_some(())?;
        if (source | target) & B != 0 {
            let is_ready = if source == B {
                self.is_caught_up(state)
            } else {
                state.process == Process::Running
            };
            let has_generation =
                state.disk.is_next_epoch_witnessed && (state.disk.partners | B) & source != 0;
            (is_ready && (has_generation || !self.applies(Rule::JoinNeedsGeneration)))
                .then_some(())?;
        }
        if state.list_nodes_with_write() & source != 0 {
            state.store_write(target);
        }
        state.join_sources |= source;
        Some(())
    }
}

impl State {
    fn get_phase(&self, node: Nodes) -> Phase {
        if node == B {
            self.disk.phase
        } else {
            self.phases[get_index(node)]
        }
    }

    fn is_in_next_epoch(&self, node: Nodes) -> bool {
        self.get_phase(node) > Phase::Initial
    }

    fn list_nodes_with_write(&self) -> Nodes {
        self.stored | if self.disk.has_write { B } else { 0 }
    }

    fn store_write(&mut self, node: Nodes) {
        self.disk.has_write |= node == B;
        self.stored |= node & !B;
    }

    fn finish_start_pull(&mut self) {
        (self.disk.start_pull, self.pulled) = (StartPull::None, 0);
    }
}

impl Disk {
    fn require_start_pull(self) -> Self {
        let start_pull = match self.start_pull {
            StartPull::None if self.partners != 0 => StartPull::Partners(self.partners),
            StartPull::Partners(nodes) => StartPull::Partners(nodes | self.partners),
            start_pull => start_pull,
        };
        Self {
            partners: 0,
            start_pull,
            ..self
        }
    }
}

impl Phase {
    fn get_next(self) -> Self {
        if self == Self::Initial {
            Self::Joining
        } else {
            Self::Joined
        }
    }
}

/// Returns the index of the first of `nodes`.
fn get_index(nodes: Nodes) -> usize {
    nodes.trailing_zeros() as usize
}

fn list_members(nodes: Nodes) -> impl Iterator<Item = Nodes> {
    [A, B, C, D, E]
        .into_iter()
        .filter(move |node| nodes & node != 0)
}

fn list_subsets(nodes: Nodes) -> impl Iterator<Item = Nodes> {
    (0..=nodes).filter(move |subset| subset & !nodes == 0)
}

# Journal

Each entry describes the code of its time. The [manual](../README.md#documentation) describes the present.

| Directory | One file per |
|---|---|
| [decisions/](decisions) | Design decision: the problem, each option with its numbers, what failed, and the wrong guesses |
| [measurements/](measurements) | Series of runs, with its method. [Performance](../docs/performance.md) has the current figures. |
| [bugs/](bugs) | Bug, named `bug-ID-SYMPTOM.md`: its symptom, cause, fix and test. The [known issues](../README.md#known-issues) list the open ones. |

## Where to start

| Subject | Main entries |
|---|---|
| Architecture and method | [design review](decisions/design-review.md), [layout](decisions/layout.md), [device structure](decisions/device-structure.md), [library contracts](decisions/library-contracts.md), [format fixtures](decisions/format-fixtures.md), [typed input](decisions/typed-input.md) |
| The device protocol | [device state exchange](decisions/device-state-exchange.md), [roster log](decisions/roster-log.md), [slots seals tokens](decisions/slots-seals-tokens.md), [custody](decisions/custody.md), [stated holdings](decisions/stated-holdings.md), [completeness](decisions/completeness.md), [deferred history](decisions/deferred-history.md), [stale copies](decisions/stale-copies.md), [forks and removal](decisions/forks-and-removal.md), [repeated keys](decisions/repeated-keys.md), [deleting and replacing](decisions/deleting-and-replacing.md), [archive design](decisions/archive-design.md), [upload once](decisions/upload-once.md), [wake ups](decisions/wake-ups.md) |
| Clients | [client storage](decisions/client-storage.md), [copy detection](decisions/copy-detection.md), [waiting calls](decisions/waiting-calls.md), [bindings](decisions/bindings.md), [web client](decisions/web-client.md), [one storage](decisions/one-storage.md), [notes conflicts](decisions/notes-conflicts.md) |
| Replication | [relay model](decisions/relay-model.md), [replica repair](decisions/replica-repair.md), [comparison by changes](decisions/comparison-by-changes.md), [start rule](decisions/start-rule.md), [lost disk detection](decisions/lost-disk-detection.md), [control group](decisions/control-group.md), [shard planner](decisions/shard-planner.md), [pods](decisions/pods.md) |
| Storage | [store engine](decisions/store-engine.md), [run boundaries](decisions/run-boundaries.md), [one sync commits](decisions/one-sync-commits.md), [store costs](decisions/store-costs.md), [bulk import](decisions/bulk-import.md), [unreadable blocks](decisions/unreadable-blocks.md) |
| Speed and overload | [data path](decisions/data-path.md), [link threads](decisions/link-threads.md), [link costs](decisions/link-costs.md), [relay data path](decisions/relay-data-path.md), [gateway event loop](decisions/gateway-event-loop.md), [one tick](decisions/one-tick.md), [rounds within a tick](decisions/rounds-within-a-tick.md), [overload control](decisions/overload-control.md), [slow nodes](decisions/slow-nodes.md), [gateway failover](decisions/gateway-failover.md), [zone outage](decisions/zone-outage.md) |
| Security | [cryptographic review](decisions/cryptographic-review.md), [shared cell review](decisions/shared-cell-review.md), [budgets](decisions/budgets.md), [root rotation](decisions/root-rotation.md) |
| Testing | [device simulator](decisions/device-simulator.md), [honest oracle](decisions/honest-oracle.md), [family and sized disks](measurements/family-and-sized-disks.md), [checker review of 0.5.0](measurements/checker-review-0.5.0.md), [relay simulation](decisions/relay-simulation.md), [membership model](decisions/membership-model.md), [load generator](decisions/load-generator.md) |
| Runs on many machines | [where the time goes](measurements/where-the-time-goes.md), [scale run](measurements/scale-run.md), [fleet](measurements/fleet.md), [peak on thirty machines](measurements/peak-on-thirty-machines.md), [eight million devices](measurements/eight-million-devices.md), [thousand nodes](measurements/thousand-nodes.md) |
| Costs | [0.5.0 against 0.4.0](measurements/one-machine-0.5.0.md), [cost of the later fixes](measurements/cost-of-later-fixes.md), [overloads and a slow node](measurements/overloads-and-a-slow-node.md), [send roofline](measurements/send-roofline.md), [store tail](measurements/store-tail.md), [relay core CPU](measurements/relay-core-cpu.md), [core representation](decisions/core-representation.md), [aged store](measurements/aged-store.md), [device speed](measurements/device-speed.md) |

# 85.1 A forwarded write has no deadline

**Found by** a model that compared the checkers with those of 0.4.0, as `simulate-relay --seed 75001212 --faults slow-cpu` without the checker's exemption. Another model traced it.

**Symptom.** A node with an idle CPU left a write unanswered for over 10 s. The gateway had failed it after 5 s, so no device waited that long. The checker hid it: it paused the deadlines of all nodes while any had a backlog.

**Cause.** In a cluster with pods, a forwarded write had no timer, on the assumption that its peer answers or the tunnel ends. But a peer with a backlog keeps its tunnel alive with the answers to earlier requests. This write took a detour through
a node that was 1 to 3 s behind, toward a pod that was up to 7 s behind, and had used up its moves to other tunnels.

**Fix.** A forwarded write fails as `Unavailable` 6 s after it arrived. Its bytes count toward the tunnel's limit until the peer has answered, so the timeout admits no further work. The checker pauses only the deadlines of a node that has a backlog itself.

**Cost.** One pass over each tunnel's open writes every 0.5 s.

**Test.** `write_behind_a_growing_backlog_is_answered_once_within_seven_seconds` in `sorrel-relay`.

# Leads in repair that did not reproduce

- **An unread repair answer blocks another member's sends.** The device simulator ran an answer of 500 kB in a mailbox of 400 cells, with two and three
  holders online. The sends completed within minutes, because a custodian released the refused copies. Cells of an offline member do block: that is
  [20.224](../bugs/bug-20.224-other-members-cells-block-a-mailbox.md).
- **The interim status of the asked sender answers a head request.** It does, but by the source it names the last signed record of each own stream, as a full
  status does. This was not run. The requester's interim status is [20.221](../bugs/bug-20.221-interim-status-ends-head-request.md).
- **Gaps that a holder's statuses reveal restart its answer.** With the author's uploads dropped and one new blob per turn, a blob of 2.5 mailboxes arrived
  within ten turns. Gaps from evictions do restart it: that is [20.223](../bugs/bug-20.223-new-gaps-restart-a-repair.md).

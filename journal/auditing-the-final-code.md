# Auditing the final code

**Problem.** The docs moved after the audit was last brought up to them. On `9780c21` it failed a true 429, since it still took a queue for 131,072 payments.

## What changed in the audit

| Rule | Was | Is |
|---|---|---|
| A 429 | Excused by any rival, and ballast counted even if refused | Needs a half-full queue of the documented size, or the limits on rivals. A sender's next nonce needs a full one. |
| Custody | Only offers to an anchor | Also each node's own word: signed, for a block that its fork reached, and never after a signature for a higher fork |
| A renewal | Only after a pause | Also after 53 s with no carry anchored. No run has had one. |

**A loan is still unaudited.** The joiner has a few dozen small orphans to verify, so one that answered or signed custody early would look the same.

Two rules failed a sound node, and were replaced:

| The violation | Cause | Now |
|---|---|---|
| A founder was recovering, 0.07 to 0.13 s after the start | It has no record, and only the anchor's log tells it that its key is new. The docs call that recovering. | Excused only while it is not ready and the log lacks its first start |
| The fallback broke the old order | No fallback had begun. 93 payments were posted in the 0.6 s before a follower was cut off. Runs go to followers too, and it later proposed them. The rule counted only the old set as able to hold a payment. | Every node that missed the block must have been out of reach. In that record the rule judges 1,821 payments, where it had stopped at 41. |

The saved record was made anew with the same command. The old one passes every new rule but one: its anchor forgot the mark of a key that left, which the docs no longer allow.

## The runs

| Nodes of commit | Where | Seed | Verdict |
|---|---|---|---|
| `9780c21` | One machine, the old audit | 642592659 | **Failed**: the 429 and the founder |
| `5c0e9a4` | One machine | 642592659 | **Failed**: two founders and the fallback. The same record passes the two replaced rules. |
| `598dd8c` | One machine | 531325452 | Passed: 16 resets, 37,721 payments rolled back, 1 receipt revoked as the docs allow |
| `598dd8c` | 32 nodes on one machine, with kills, pauses, wipes and restores only | 667188179 | Passed: 12 resets, 92,977 rolled back, none revoked |

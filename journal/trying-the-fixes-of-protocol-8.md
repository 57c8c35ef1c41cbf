# Trying the fixes of protocol 8

A tester, a model that wrote none of the code, used real processes as an operator and a user would. All verdicts are model-labelled. The machine was heavily loaded, so no time here is a measurement.

## What broke

| Finding | Outcome |
|---|---|
| With no answer from the anchor, a wallet believed any set that had ever been anchored. | [Mended](bugs/retired-set-commits-in-an-outage.md) |
| A node that its signer had denied kept its links, and peers refused its replacement for as long as it ran. | Reported. With the standby's code, the second node took over in each try. |
| A sheet with `1,500`, `2,750` and `3,000` paid 1, 2 and 3. | [Mended](sheets.md) |
| The power-cut script missed its limit in 10 seeds of 40. | [Two causes are mended, and a third is open.](second-readings.md#the-reading-for-protocol-8) |
| A member of the anchor exits if the newest file of its log has a bad bit, though the others hold all of it. | Left. It names the file and the step to take, as the manual says. |
| `3a79a525` refuses a home in which this release has got past a log's damaged header. | Left, and now in the manual. The file stays until it is pruned. |
| `kestrel status` counts only the resets that the node has a record of, so a wiped node said 1 on fork 4. | Left |

## Signers

From the manual alone, a devnet of `3a79a525` was upgraded, and two of its keys went to signers with a passphrase. One of those nodes had a lasting witness. A registration and two approvals came from the signers' homes, and each kind of machine was replaced.

Then four validators with signers took 150 payments a second, and one fault after another. In about half the faults a second signer was off, so that the quorum needed the victim.

| Run | Faults | Kinds |
|---|---|---|
| No standby | 59 | A node, a signer or both were killed, frozen, parted, rebooted, wiped, garbled or restored. A single one came back with its witness too. Two nodes shared one signer, and were frozen in turn. |
| Two validators with a standby, before that code was merged | 62 | The same but the last, and also handovers, three in a row, a denied node, and the loss of the active node together with its standby or its signer |

After each fault all four voted again, and no node held evidence of a double signature. No pair of nodes both said that they voted. `kestrel check` found the promises held in both runs. Nobody listened to all votes, so a double signature that reached no node twice would have gone unseen. A reboot was a kill and the deletion of the witness.

## Damaged files

A chain of `3a79a525`, with a reset in its history, was upgraded. Then one to three files of a node, or one of a member, were deleted, emptied, cut in half or given a bad bit. Over half the cases took the copy too, and some harmed a running process.

- **Nodes, 188 cases.** Each voted again and showed its first block, an early receipt and an account's balances. Meanwhile a list of payments was at times short, as a pruned node's is, or got 500. Only the length of that list was compared.
- **Going back, 63 of those cases.** The node first ran on `3a79a525` again. That release refused it in 33, always for a header that an earlier case had damaged. `TestANodeThatHasGoneBackAReleaseKeepsItsHistory` adds pruning beside stale copies.
- **Members, 109 cases.** 104 voted again after a restart, and 5 exited for a damaged log. A running member also exits if a file that it writes is cut short.

## What else held

- **Revoked API keys.** One that `3a79a525` had revoked stayed revoked after a restore of the node with an empty memory, also when the anchor was restored with it. The restored anchor took its own revoked key until it had caught up, as the manual says.
- **`--alone` and backups.** A flag that was left after a rescue signed nothing on an old copy, at two starts. Three old copies, and one copy beside two empty members, both came back to the newest final block. A backup just after the deletion of the log was whole.
- **The last release's programs.** Its own tests on real processes passed against this release's nodes and anchor: the Go library's, the TypeScript library's in a browser, `pay.mjs` and the example exchange.
- **Strict routes.** Unknown, repeated and differently cased fields were refused in orders, and unknown ones in arrays, transactions, watchlists and deposits. Calls that take no parameter still ignore one.
- **Sheets.** Of 117 rewritings of two payrolls, none was misread.
- **Newer rivals.** In one backlog of 1,600 at a follower, the node took 1,124 rivals, and 955 won. Only the 169 whose older payment was already final lost.
- **`--wait committed`** paid with the anchor down. A repeat from another book paid nothing more, and one with a date added was refused.

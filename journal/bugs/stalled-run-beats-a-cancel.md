# A run in a stalled link beat a cancel

**Found by** a tester, a model, on real processes.

**How it showed.** On a busy chain, an owner was cut off for 2 to 3 s while others took voids. 5 to 12 of 30 cancelled payments paid.

**Cause.** The owner made a run before it missed its peers. The link survived and delivered it, and a proposer listed a run whatever voids it held.

**Fix.** A proposer spells out its voids for the runs that it lists, and every draft puts each in its payment's place. The tester's script then paid none of 270.

**What lost,** by reading. Leaving such a run out would let a client spoil every run for one fee each. Spelled payments go first, so a void that was only spelled out would come before its sender's earlier nonces, and be skipped.

**Cost.** While it holds any void, a proposer looks up each payment that it lists. It spells out at most `max_batch` in all, which bounds the voters' work.

**Left at first.** In a large cancel only a sender's four owners have the voids, so among more validators the proposer may have none. To mend that, owners would send them to the coming proposers, and every run would wait half a second for that while anyone claims a large cancel. We did not build it, since any guest could then slow the chain.

**An attempt at the large cancel, which lost.** [It](../alternatives/large-cancel-paced-to-all.patch) adds no wait. Owners get the voids at once, as now, and the other validators get each once, at the pace that a small cancel is allowed. A model built it and measured it among 16 simulated validators with `max_batch` 2,000, where that pace is 15 voids a beat.

| | Today | First form | Second form |
|---|---|---|---|
| Paid of 20 cancelled 3 s before the link delivers, in 5 seeds | 20, 20, 0, 20, 20 | none | none |
| Of 100 | 100, 100, 0, 100, 100 | none | none |
| Of 400 | 400, 400, 0, 400, 400 | 205, 145, 0, 220, 205 | as the first |
| Seeds in which a lone void lost, beside a stranger's 20 | 0 of 30 | 2 of 30 | 0 of 30 |
| Notices in 30 s, for 1,500 voids behind a gap | 78,042 | 126,051 | 126,051 |
| Notices to an owner that then relinks five times | 33,780 | 116,280 | 116,280 |
| Blocks in those 45 s | 44 | 44 | 44 |

The first form made a new loss. Every validator came to hold many voids, so none repeated a lone void to the validators whose links had been down for half a second. The second form counts only the voids that a node must send itself.

Both pass the open test's case, but only move the limit: by arithmetic, to about 330 voids in 3 s among 150. Voids that pay no fee come to take an owner's room at every validator. All of those then send them again whenever an owner relinks, so that burst grows with the set. No slower blocks showed among 16, and larger sets were not measured. Both forms also break the bound in `TestAFloodOfVoidsGoesOnlyToOwnersAndItsRestToAll`, with 360 sends for 270. The random seeds and the mutations were not run to their end.

**The fix for a large cancel.** A run says at which height it was cut. While a large cancel is under way, a run that has been over a second on its way waits 2 s before anyone proposes it. Its owner is one of the four that hear of the voids, and tells all to drop each run in which a void has ousted a payment. It later cuts what is left again.

- The withdrawal is 16 bytes however many voids there are, so no limit is merely moved. With 20 voids and with 400, none paid in five seeds each, on a busy chain and on a quiet one.
- Nodes honour it only for a run that came late, so a client can't spoil every run for one fee each.
- A guest that claims a large cancel delays only runs that are late already.
- Heights need no clock that two nodes share. An earlier build ignores both fields, and behaves as before.

A cancel still loses if the run was proposed before its owner could hear of the voids, as when the owner dies just as its link delivers. Any cancel that follows its payment runs that risk.

**Tests.** `TestACancelBeatsARunInAStalledLink`, `TestAnOwnerWhoseLinksStalledProposesNothingCancelled`, `TestALargeCancelBeatsAStalledRun`, `spread/voids_test.go` and `spread/late_test.go`.

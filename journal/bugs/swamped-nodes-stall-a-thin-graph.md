# Swamped nodes stall a thin graph

**Found by** a model that reviewed the journal, and ran 12 variations of `seed-303000218-load.toml`. It was not shown on real processes.

**How it showed.** Four or five of the 12 failed, by the commit. Some had no block for 10 s. In others a burst's backlog was not paid in time.

**Cause.** We charged each node's work to its kind, every 2 s. In variation 1 a relay stayed 2 to 6.6 s behind for over 20 s. Relayed offers took up to 81% of its cores, hand-overs 43% and notices 34%. Each has a limit of its own, but the limits follow what the sender's clients were paid, and eager clients post the same payments to every node. Nothing told a sender that its receiver could not keep up. Each failed round was offered everything again, so a stall fed itself.

"Never recovers" was a wrong guess. The backlog did drain, at about 500 a second. It was too large because few blocks had come in the first minute.

**Options.** A node counts as *swamped* while a job beside its loop has waited for 0.5 s, and says so in its status. We tried six uses of that, in eight variations, up to 50 s into the run.

- O: only 15 payments are offered by or to a swamped node.
- R: no large offer is relayed into or out of one.
- H: its hand-overs wait at their nodes.
- N: it gets no notices but voids.
- F: its followers keep their posts.
- B, which needs no status: a large envelope takes one way, and not all.

| Change | Longest wait for a block, s | Paid by 50 s, thousands |
|---|---|---|
| Only the status | 3.9 to over 10, in four | 4 to 8 in the other four |
| O, R | 4.5 to 8.0 | 11 to 17 |
| O, R, N, F | 4.0 to 9.8 | 17 to 22 |
| O, R, H, F | 3.4 to 6.4 | 17 to 25 |
| O, R, H, N | 3.4 to 6.2 | 20 to 26 |
| All six | 3.8 to 5.0 | 19 to 29 |
| **O, R, and H with its bounds** | 2.8 to 6.6 | 14 to 30 |
| That, and N | 3.6 to 5.3 | 18 to 29 |

**Fix.** O, R and H. We left out N, since a late notice lets an older rival win. F would let a hostile feed hold its followers' payments, and with B one liar on the way would put gaps in a sender's nonces.

Anyone can say that it is swamped. So an owner gets a respite only while payments queue or a round has failed, and for 2 s at a time. Our first H counted each held payment against the node's pace at every beat. By reading, one liar could then have used up the pace of all. Not counting them gave the others too much (waits of 3.5 to 8.1 s), so each counts once.

**Cost.** The status has one more field, which the release before ignores. In overload, a lying owner can add 2 s to its senders' wait. [Measured](../what-the-fixes-cost.md) with the other fixes, an overload pays at the same rate.

**Test.** `TestABurstAndAFloodDoNotStallAThinGraph` runs all 12 variations. It was an expected failure, and all pass now, with at most 6.6 s between blocks. `respite_test.go`, `TestASwampedRelayIsSparedOnlyLargeOffers` and `TestARestingOwnerLosesNoPaymentAndHoldsUpNoOther` cover the parts.

**Later.** A tester, a model, then showed on real processes that [a ring of seven does not drain a burst from 64 wallets](../../internal/lab/openbug/testdata/repairs/few-links-never-drain-a-burst/README.md), though blocks keep coming. `babb51e` collapsed too, but less, in one run. [That had another cause](ring-splits-senders-among-owners.md).

**Retries that shrank too slowly.** With fast blocks, variation 5 had no block for 10 s. Both relays were 3 to 4 s behind, and a node passes a batch on only once it has checked it. Rounds failed with 430 and 250 payments, at about 2.5 s each. After two failed rounds, while a voter is swamped, a proposer now skips to the size of the fifth try. That variation's longest wait became 5.8 s.

That first bounded only the offers. Once other changes had redrawn the variations, number 8 failed, because one run and its stand-ins made a batch of 401. Such a batch now goes whole. All 12 then passed. So did 24 fresh variations, played only as far as the check of progress, with at most 8.1 s between blocks. They were not played without the change.

The relays are still swamped for tens of seconds, largely by notices, hand-overs and stand-ins, and nothing holds back the first or the last. The small batch has 125 payments in this plan, and the simulator lets a check of up to 150 signatures pass the queue, so real cores may gain less. A liar that says it is swamped can make a third or fourth try small. The two `TestTheThirdTry…` tests cover the rule.

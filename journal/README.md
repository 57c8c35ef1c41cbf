# Journal

Each entry records one design decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry tells of the code as it was then, so the [manual](../README.md#the-manual) has the last word. The reviews and hunts were done by models that had not written the code under review.

[bugs/](bugs) has a file for each bug that testers showed after `bc27dc4`: its cause, fix, cost and test. [alternatives/](alternatives) keeps the options that lost, each as a patch that names its base commit.

## Start here

Read [a reset, by example](../docs/protocol.md#a-reset-by-example) first. Then these decisions shaped Kestrel most.

**A reset loses nothing.**

1. [reset-and-carry](reset-and-carry.md): batches belong to no fork, so a reset has nothing to roll back.
2. [carry-and-fallback](carry-and-fallback.md): a receipt outranks a timeout. If the carry fails, [the replay](replay.md) follows from the ledger.
3. [cold-joiners](cold-joiners.md): a joiner borrows the state, and the anchor demands custody.

**A fault costs time, and never a right answer.**

4. [start-up-guard](start-up-guard.md): no node trusts its disk at a start, and [nor does a member of the anchor](anchor-group.md).
5. [keys](keys.md): the anchor ends three halts: a first start, lost signing records and a lost key.
6. [suspension](suspension.md): the chain outlives dead stake, while any two quorums still share a third.
7. [orders-in-the-ledger](orders-in-the-ledger.md): the ledger pays each order once, so [a wallet keeps nothing](thin-wallet.md).
8. [halts](halts.md): how a few could stop the chain, and why the simulator had missed it.

**The typical payment is final in about half a second.**

9. [where-the-time-goes](where-the-time-goes.md): a payment's wait among 150, phase by phase, beside its limit.
10. [rounds-without-gossip](rounds-without-gossip.md): rounds change by wishes, since gossip costs too much.
11. [fast-blocks](fast-blocks.md): a block comes as soon as payments wait, and [its votes follow distance](tracks.md).
12. [commits-for-notices](commits-for-notices.md): a saved commit spares the anchor a round trip.
13. [silence](silence.md): the wait for a validator that says nothing is short, and rounds stay long.

**Rates are high, and costs stay flat.**

14. [owners](owners.md): each sender has one owner, so overload ends by itself, and [without a slow tail](the-slow-tail.md).
15. [signatures-in-lanes](signatures-in-lanes.md): Ed25519 with AVX-512 IFMA, on which the high rates rest.
16. [cost-of-a-message](cost-of-a-message.md): the whole machine's roofline, where packets count more than bytes.
17. [summaries](summaries.md): costs stay flat as the anchor's log ages.

## The anchor, and quick finality

- [deadlines-research](deadlines-research.md): how other rollups enforce deadlines on their settlement layer.
- [anchor-rules](anchor-rules.md): the log, epochs and validator sets.
- [anchor-service](anchor-service.md): serving floods of registrations and readers.
- [the-way-out](the-way-out.md): paying everybody from a dead chain, through restores, and past censors.
- [suspension](suspension.md): outliving dead stake, while any two quorums still share a third.
- [absent-joiners](absent-joiners.md): when a registration enters a block.
- [anchor-group](anchor-group.md): Raft for the anchor, and the rule for old disks.
- [elections](elections.md): why votes split, and the pre-vote that settles rivals.
- [anchor-on-raft](anchor-on-raft.md): signing only what the group has committed.
- [group-model](group-model.md): a search of that rule, with weaker rules that fail.
- [commits-for-notices](commits-for-notices.md): a saved commit in place of a notice, and how a restore takes it back.
- [lines-to-the-anchor](lines-to-the-anchor.md): cheap acknowledgements, followers that publish, and where the lead sits.
- [elections-that-feed-themselves](elections-that-feed-themselves.md): why short timers collapsed the anchor among 150.
- [final-in-two-seconds](final-in-two-seconds.md): a proof for each block, pushed notices, and what each change gains.
- [fast-blocks](fast-blocks.md): a block as soon as payments wait, what was counted in blocks, and the beats of a busy chain.
- [failovers-and-returns](failovers-and-returns.md): a load that fed its own overload, why a site's return cost 2 s, and what a lost site still costs.
- [heirs](heirs.md): what a lost site, a mute one and two that are apart cost, and the proposer that prepares while another is waited for.
- [silence](silence.md): short waits for a validator that says nothing, in place of short rounds, and probation for one that was away.
- [changing-the-rules](changing-the-rules.md): how a change is proposed, approved and enacted.
- [rules-by-batch](rules-by-batch.md): why the ledger's rules change by a batch of their own.
- [replacing-the-anchors-key](replacing-the-anchors-key.md): who signs a hand-over, and how old receipts stay provable.
- [money-in-and-out](money-in-and-out.md): one sequence of movements, and why a claim proves a balance and not a receipt.
- [signed-calls](signed-calls.md): showing a token to the anchor through a server that may be a thief's.
- [overtaking](overtaking.md): how an urgent change of the ledger's rules passes a distant one.
- [alone-as-one-act](alone-as-one-act.md): telling an operator's `--alone` from one that was left in a unit.
- [telling-a-restore-from-a-restart](telling-a-restore-from-a-restart.md): when a roll call needs more than a quorum.
- [latecomers](latecomers.md): one rule for validators that missed a restore, and the model that found a loss beside two halts.
- [members-that-half-answer](members-that-half-answer.md): a leader that takes no new connection, and a frozen member behind a balancer.
- [warnings-and-concerns](warnings-and-concerns.md): dead validators, lost seats, and alerts under any labels.
- [ends-that-can-be-seen-coming](ends-that-can-be-seen-coming.md): certificates, the members' disks, and files that root leaves.
- [leads-anchor](leads-anchor.md): verdicts on testers' leads about the anchor.
- [first-protocol](first-protocol.md): the version that a new chain starts on.
- [restore-and-rules-leads](restore-and-rules-leads.md): three leads, of which two were bugs.
- [votes-end-with-the-process](votes-end-with-the-process.md): why members keep no witness.
- [most-clocks](most-clocks.md): a date that binds money needs most members' clocks.

## The reset

- [rollback-state](rollback-state.md): keeping the tip's state, against executing again.
- [bad-resets](bad-resets.md): lost turns, power cuts and the fallback.
- [lasting-witness](lasting-witness.md): why no rule gets a reboot under 5 s, and the setting that did.
- [health-as-one-value](health-as-one-value.md): ready, cut off, able and fit for the lease, as thresholds on one value.
- [signer](signer.md): the key on a second machine, and when the two may trust their record.
- [replay](replay.md): the ledger says what is owed, and every node makes the same batch of it.
- [replay-speed](replay-speed.md): where a deep replay's time goes, and how it keeps two cores busy.
- [replayed-stops](replayed-stops.md): why a replayed stop ends more than it did, and the simple rules that fail.
- [what-the-replay-cannot-know](what-the-replay-cannot-know.md): the losses that are left, and the designs that would not end them.
- [memory-at-the-peaks](memory-at-the-peaks.md): a second state and a full pool in 16 GiB.
- [joins-that-scale](joins-that-scale.md): joining with no accounts file, resuming, and a cold third.

## Consensus and peers

- [consensus-core](consensus-core.md): the first departures from the paper.
- [no-peer-extends-a-wait](no-peer-extends-a-wait.md): fetching from peers that stall.
- [large-sets](large-sets.md): what broke at 150 and 500 validators.
- [starting-a-large-set](starting-a-large-set.md): what swamped 500 validators as they linked.
- [gathering-votes](gathering-votes.md): the first collectors, for 1,000 validators.
- [deputies](deputies.md): far and stalling validators cede their turns.
- [cutting-ahead](cutting-ahead.md): the next batch crosses during the votes, and voters make the block themselves.
- [reading-deputies-and-early-cuts](reading-deputies-and-early-cuts.md): a second reading of those two, and of the roll call after a takeover.
- [reading-short-forms-and-heirs](reading-short-forms-and-heirs.md): a second reading of short transactions, heirs and the offers' budget.
- [kept-turns](kept-turns.md): one height in eight is never ceded, which bounds what deputies give liars.
- [the-calm-tail](the-calm-tail.md): a load's first seconds, and the way from `committed` to `final`.
- [cost-of-a-pass](cost-of-a-pass.md): a pass of the loop looks only at the peers that changed.
- [busy-quick-blocks](busy-quick-blocks.md): what holds 25,000 a second back among 150, and the peak beside the last release.
- [sudden-load](sudden-load.md): why a rush stalled a quiet chain, the budget for offers, and what holds 100,000 a second back.
- [a-batchs-limit](a-batchs-limit.md): a batch fits the speeds that its proposer and a quorum have measured.
- [after-a-rush](after-a-rush.md): a validator that is behind executes final batches before it checks their signatures; why pacing lost.
- [tracks](tracks.md): collectors that follow distance, for votes, batches and runs.
- [peer-links](peer-links.md): what a message costs, and how links share bandwidth.
- [one-way-to-transfer](one-way-to-transfer.md): one window, a refusal, and a limit on silence that counts bytes.
- [passing-over](passing-over.md): silent and slow validators lose their turns and senders at once.
- [shards](shards.md): the choice of erasure code.
- [the-tree-of-followers](the-tree-of-followers.md): followers that follow each other, and know when they are stale.

## The cost of a payment

- [hashing](hashing.md): sixteen SHA-256 hashes at once.
- [ledger-layout](ledger-layout.md): two states in little memory.
- [one-array-of-accounts](one-array-of-accounts.md): 200 million accounts, with one array for all states.
- [lanes-without-ifma](lanes-without-ifma.md): the same verifier with AVX2 and plain AVX-512.
- [ledger-speed](ledger-speed.md): a microsecond a payment.
- [way-in-and-out](way-in-and-out.md): posts and results at 200,000 a second.
- [the-door](the-door.md): 50,000 waiting wallets, and what one payment with its receipt costs.
- [cpu-per-payment](cpu-per-payment.md): where the time goes on separate machines.
- [first-node-or-owner](first-node-or-owner.md): spreading from the node that takes a payment, measured against owners, and what the quiet route gains.
- [runs-on-150-machines](runs-on-150-machines.md): what 48 machines hid, and the audit that passed on 32.
- [node-loop](node-loop.md): the collector, and the loop around the replica.
- [the-ledger-lane](the-ledger-lane.md): only the entering of payments is serial.
- [less-under-the-lock](less-under-the-lock.md): a third more posts, with no sharding.
- [400000-posts](400000-posts.md): posts in stretches, and where the door stops.
- [packets-in-a-backlog](packets-in-a-backlog.md): what holds back 150 small machines.
- [new-accounts-at-the-ration](new-accounts-at-the-ration.md): why new accounts overtook each other.
- [snapshots-of-changes](snapshots-of-changes.md): writes that follow what changed, and one ledger in memory.
- [questions-for-clusters](questions-for-clusters.md): each run on many machines, and what it answered.
- [transactions-in-a-node](transactions-in-a-node.md): a transaction travels as an order does, with its bytes attached.
- [transactions-at-a-rush](transactions-at-a-rush.md): 100,000 payments a second among 200 million accounts, half of them transactions.
- [cpu-of-a-transaction](cpu-of-a-transaction.md): a flat profile, what the fixes have cost, and a cheaper check of fetched batches.
- [what-the-fixes-cost-in-cpu](what-the-fixes-cost-in-cpu.md): the same CPU for a payment, a lower peak, and two guesses that failed.

## Answers and wallets

- [pages-of-grants](pages-of-grants.md): listing and claiming an account that no one answer holds.
- [a-crowd-at-a-follower](a-crowd-at-a-follower.md): limits that follow the role, and what 50,000 waiting calls cost.
- [exporting-exactly-once](exporting-exactly-once.md): the cursor is saved in one step with the rows.
- [one-feed-of-postings](one-feed-of-postings.md): one rule for every row, proved by whole batches.
- [receipts](receipts.md): an index that a reset does not touch.
- [receipts-in-two-reads](receipts-in-two-reads.md): filters, and workers of their own for resends.
- [orders-through-a-node](orders-through-a-node.md): orders from the door to their receipts.
- [thin-wallet](thin-wallet.md): the Go wallet as one loop of two calls, and why a payroll stalled at a follower.
- [grants-in-typescript](grants-in-typescript.md): the same jobs in a browser, passkeys held to WebAuthn's rules, and what they add to a page's size.
- [grants-in-wallets](grants-in-wallets.md): keyholders, proposals and holds in a thin wallet, and two ways in which a grant could take room for nothing.
- [wallet-stories](wallet-stories.md): each story of the old wallets, and the test that tells it now.
- [trying-to-pay-twice](trying-to-pay-twice.md): four wallets on one key under faults, and what a second reading found.
- [wallet-on-orders](wallet-on-orders.md): the Go wallet on orders, and why it shrank by only a ninth.
- [typescript-transactions](typescript-transactions.md): the TypeScript wallet with no book, and what became of each of its old stories.
- [typescript-orders](typescript-orders.md): the TypeScript wallet on orders.
- [archive](archive.md): keeping every final payment.
- [watchlists](watchlists.md): one subscription for a million addresses.
- [many-rows-and-reads](many-rows-and-reads.md): one proof for a page's rows, and what a read costs.
- [client](client.md): what a client can believe.
- [commits-without-the-anchor](commits-without-the-anchor.md): what it can still believe in an outage.
- [waits-after-reboots](waits-after-reboots.md): the rules that end the waits after a reboot or a power cut, and what each gives up.
- [stale-answers](stale-answers.md): telling a stale, partial or foreign answer from the truth.
- [cut-off-nodes](cut-off-nodes.md): sending clients elsewhere.
- [sharing-limits](sharing-limits.md): keeping one client from shutting out the rest.
- [typescript-client](typescript-client.md): a client for browsers.
- [sheets](sheets.md): reading a spreadsheet so that no row is lost and no amount guessed.
- [a-payroll-in-seconds](a-payroll-in-seconds.md): a payroll on all cores, and one in TypeScript.
- [answers-of-one-moment](answers-of-one-moment.md): a verdict comes from the evidence that is sent with it.
- [one-verdict-for-both-wallets](one-verdict-for-both-wallets.md): one function rules on an order, in Go and TypeScript.
- [sealed-payrolls](sealed-payrolls.md): the ledger chooses a payroll's sheet.
- [migration](migration.md): how a key's past moves into the ledger, and what the commands keep.
- [old-spans](old-spans.md): how a node proves an order that its table has long forgotten.
- [transactions-in-the-ledger](transactions-in-the-ledger.md): how a batch holds a transaction, the trie of lasting records, and the rules that changed on the way.

## Operating

- [launch-ceremony](launch-ceremony.md): starting a real chain with no shared key.
- [health](health.md): one judgement for the status, the probes and the alerts.
- [real-networks](real-networks.md): slow names, silent connections, gateways and failover.
- [tls-and-api-keys](tls-and-api-keys.md): a second address, and keys in URLs.
- [rolling-upgrades](rolling-upgrades.md): one version for the wire, Raft and the disk.
- [silent-faults](silent-faults.md): alarms for slow payments, dead validators and stuck starts.
- [misplaced-bytes](misplaced-bytes.md): what each checksum covers, and how released files were carried over.
- [revoked-api-keys](revoked-api-keys.md): the anchor's log keeps revocations, so that no backup undoes one.
- [damaged-files](damaged-files.md): small logs are kept twice, and holes in history are fetched.
- [disk-room](disk-room.md): going on when the disk fills.
- [ordinary-mistakes](ordinary-mistakes.md): old backups, jumping clocks and failed syncs.
- [cold-build](cold-build.md): the time to a first demo.

## The code and its tests

- [taking-replica-apart](taking-replica-apart.md): splitting the core into machines, with the simulator's traces as the check.
- [splitting-large-types](splitting-large-types.md): seven types brought within 80 methods, why the code did not shrink, and the anchor's OpenAPI file.
- [judging-transactions](judging-transactions.md): how the load, the check, the simulator and the audit learned transactions, and what they found.
- [duties](duties.md): `Replica` in 21 duties, and typed messages.
- [formats](formats.md): entries, batches and payments that can grow.
- [bad-days-in-turn](bad-days-in-turn.md): the calm and bad days, before and after the work on finality.
- [worst-final-wait](worst-final-wait.md): measuring the wait for `final` on bad days.
- [the-card-day](the-card-day.md): 200 million accounts among 150, through rushes and a lost site.
- [the-briefs-case](the-briefs-case.md): a deep reset among 150, with resends and restarts.
- [cost-of-a-restart](cost-of-a-restart.md): why a start executed the carry again, and what it costs now.
- [memory-of-a-large-ledger](memory-of-a-large-ledger.md): how 200 million accounts fit in 16 GiB.
- [sweeps-by-the-block](sweeps-by-the-block.md): why no block costs all that waits.
- [where-the-time-goes](where-the-time-goes.md): the main job among 150, phase by phase, beside its limit.
- [what-holds-fast-blocks-back](what-holds-fast-blocks-back.md): the tests that kept the thin wallets, fast blocks and suspension out, with each cause and mend.
- [parts-of-the-client](parts-of-the-client.md): the Go client in four parts whose calls point one way.
- [resets-old-and-new](resets-old-and-new.md): three resets, timed in turn with earlier releases.
- [faster-ci](faster-ci.md): where CI's time went.
- [simulator-findings](simulator-findings.md): the bugs that random faults found.
- [coalition](coalition.md): hostile validators that act as one.
- [failures-of-other-chains](failures-of-other-chains.md): faults that broke other chains, and the test of each.
- [scenarios](scenarios.md): faults on real processes.
- [load-and-check](load-and-check.md): the load and its checker.
- [honest-load](honest-load.md): overdrafts near the balance, careless clients, and recovery as a figure.
- [audit-on-32-machines](audit-on-32-machines.md): an audit that failed, and why.
- [auditing-the-carry-and-overload](auditing-the-carry-and-overload.md): checking the carry, overload and summaries from outside.
- [auditing-halts-and-owners](auditing-halts-and-owners.md): the same for the three halts, custody and owners.
- [auditing-the-final-code](auditing-the-final-code.md): the last rules, two that were wrong, and every run since.
- [trying-fast-blocks-from-outside](trying-fast-blocks-from-outside.md): restores of the anchor, half-failures, a calm hour, the ways out and grants, on real processes.
- [the-last-check-from-outside](the-last-check-from-outside.md): the promises against records of clients, with a closing, forced withdrawals and the feed, and second readings of changed tests.
- [parts-of-the-reset](parts-of-the-reset.md): the reset machine as five packages.
- [making-a-large-chain](making-a-large-chain.md): a test chain of 200 million accounts with no large file.
- [saved-plans](saved-plans.md): what a saved plan of faults pins, and how seldom it still shows a rare bug.
- [auditing-the-group-and-the-rules](auditing-the-group-and-the-rules.md): speed is judged in a stretch of single faults.

## Reviews

- [review-of-the-hostile-few](review-of-the-hostile-few.md): rounds, envelopes, the start-up guard and the carry.
- [second-review-of-the-protocol](second-review-of-the-protocol.md): runs, parts and collectors.
- [third-review-of-the-protocol](third-review-of-the-protocol.md): summaries, restores and catching up.
- [fourth-review-of-the-protocol](fourth-review-of-the-protocol.md): what a hostile turn may cost, and silent sources in a carry.
- [fifth-review-of-the-protocol](fifth-review-of-the-protocol.md): locks on empty blocks, and pruning beside a write.
- [sixth-review-of-the-protocol](sixth-review-of-the-protocol.md): many liars that hide the header of a locked batch.
- [seventh-review-of-the-protocol](seventh-review-of-the-protocol.md): loans, custody, first starts and renewals under attack.
- [eighth-review-of-the-protocol](eighth-review-of-the-protocol.md): locks and false claims while a needed voter lacks the ledger.
- [ninth-review-of-the-protocol](ninth-review-of-the-protocol.md): voters that a hostile old set leaves with different targets, and false prevote quorums.
- [tenth-review-of-the-protocol](tenth-review-of-the-protocol.md): voters on rival routes, a misled voter with few turns, and two old seeds.
- [eleventh-review-of-the-protocol](eleventh-review-of-the-protocol.md): one clock that closes a carry, holds that add up, and clocks that are set back.
- [twelfth-review-of-the-protocol](twelfth-review-of-the-protocol.md): receipts lost to a date, to hidden blocks, and to a loan that is taken back.
- [thirteenth-review-of-the-protocol](thirteenth-review-of-the-protocol.md): a fork block that a record barred, and receipts lost to a rival, a second reset or a low loan.
- [fourteenth-review-of-the-protocol](fourteenth-review-of-the-protocol.md): dripped headers, a holder that claimed nothing, and hidden blocks that stopped the fallback.
- [review-of-the-routes](review-of-the-routes.md): tickets, failover by owner and early beats.
- [review-of-the-loan](review-of-the-loan.md): false ledgers, misnumbered tips, and false claims to be warm or cold.
- [review-of-the-lanes](review-of-the-lanes.md): the arithmetic of the signature and hash kernels.
- [false-answers-review](false-answers-review.md): a hunt for false answers, from the manual alone.
- [second-hunt-for-false-answers](second-hunt-for-false-answers.md): where the first had not looked.
- [third-hunt-for-false-answers](third-hunt-for-false-answers.md): where neither had looked.
- [fourth-hunt-for-false-answers](fourth-hunt-for-false-answers.md): full disks, thin quorums and what `register` checks.
- [wallet-hunt](wallet-hunt.md): a hunt through the book of orders for money paid twice, unasked or not at all.
- [attacks-on-protocol-8](attacks-on-protocol-8.md): the replay, transactions and the signer, attacked before they were built.
- [testing-the-replay](testing-the-replay.md): eleven faults that a tester found in the replay, and its reading of the changed tests.

## Outdated

These tell of designs that are gone, in whole or in part. Their measurements and wrong guesses still hold for the code of their day.

- [named-orphans](named-orphans.md): the fallback names its orphans. Replaced by the replay.
- [hold-by-fact](hold-by-fact.md): the fallback holds while a certified orphan is unread. Replaced by the replay.
- [failed-nonce-payments](failed-nonce-payments.md): a revoked nonce payment that had failed. Replaced by the replay.
- [shelf-notes](shelf-notes.md): the shelf keeps notes by account. Replaced by the replay.
- [how-payments-travel](how-payments-travel.md): the first three designs. Replaced by runs, and then by owners.
- [runs](runs.md): spreading payments ahead of the proposal. Runs and parts remain, but owners replaced its origins and forwarding.
- [pool](pool.md): what the first pool kept, checked and refused. Replaced by owners.
- [who-gets-room](who-gets-room.md): rationing what costs its sender nothing. The rations remain, but owners changed their order and the room.
- [saturation](saturation.md): overload, when every payment went through the proposer. Replaced by owners.
- [congestion](congestion.md): overload and slow links, before owners.
- [scattered-backlogs](scattered-backlogs.md): why a scattered backlog crawled through empty blocks, which led to owners.
- [book-of-orders](book-of-orders.md): a wallet that guessed from nonces whether an order had paid. Replaced by orders in the ledger.
- [typescript-book](typescript-book.md): the same in a browser.
- [fate](fate.md): finding a payment by its nonce, which stands, and the wallet's record, which the book of orders replaced.
- [figures-before-fast-blocks](figures-before-fast-blocks.md): the manual's figures with a block a second, among them the highest rates and the largest ledgers.
- [figures-of-bc27dc4](figures-of-bc27dc4.md): the manual's figures from before quick finality.
- [earlier-figures](earlier-figures.md): the manual's figures from before owners.
- [cost-of-the-group-and-orders](cost-of-the-group-and-orders.md): `bench-reset` before and after both, in turn.
- [cost-of-the-fixes](cost-of-the-fixes.md): the last release against the code since, in turn.
- [baseline](baseline.md): the first build that was measured.

## Later fixes and their leads

- [archives-hold-pruning](archives-hold-pruning.md): every node keeps what an archive lacks.
- [leads-resets](leads-resets.md): more verdicts on leads about resets, and on their limits.
- [leads-disks](leads-disks.md): verdicts on leads about disks, snapshots and archives.
- [disk-plan](disk-plan.md): one plan for the disk.
- [disks-item-by-item](disks-item-by-item.md): what a small or failing disk costs a node.
- [leads-about-the-wallets](leads-about-the-wallets.md): leads about the wallets.
- [leads-on-payrolls-and-answers](leads-on-payrolls-and-answers.md): leads on payrolls and on nodes' answers.
- [aliases-of-an-order](aliases-of-an-order.md): catching an ID that has paid with another date or padding.
- [one-identity-for-an-order](one-identity-for-an-order.md): one identity for an order.
- [owed-in-sequence](owed-in-sequence.md): each sender's owed payments keep their sequence.
- [reset-leads](reset-leads.md): leads on resets.
- [seals-that-run-out](seals-that-run-out.md): a seal lasts as long as a payment.
- [one-name-for-a-payroll](one-name-for-a-payroll.md): only the plain spelling is signed.
- [memos](memos.md): records that cost no fee.
- [secrets-and-disk-leads](secrets-and-disk-leads.md): leads on secrets and disks that led to no change.
- [traces](traces.md): a short roll call after a plain restart.
- [what-a-wallet-cannot-tell](what-a-wallet-cannot-tell.md): what a wallet can't tell.
- [what-the-fixes-cost](what-the-fixes-cost.md): what the fixes for `3a79a525` cost.
- [closing-audit](closing-audit.md): the checks after the last fixes.
- [limits-of-the-design](limits-of-the-design.md): why each limit in the known issues stays.
- [a-shorter-manual](a-shorter-manual.md): what left the manual, and where it went.
- [contradictions](contradictions.md): where two documents disagreed, and whether any promise got weaker.
- [trying-the-fixes-of-protocol-8](trying-the-fixes-of-protocol-8.md): signers, damaged files and the other fixes, tried on real processes by a tester who wrote none of them.
- [second-readings](second-readings.md): tests that a second reader found weaker.
- [closing-the-lists](closing-the-lists.md): 270 scripts of old bugs, the packages as a newcomer meets them, three missed targets, and the tests that are gone.
- [outdated-scripts](outdated-scripts/README.md): how to run testers' scripts that new defaults stop.

# Journal

Each entry records one design decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry tells of the code as it was then, so the [manual](../README.md#documents) has the last word. The reviews and hunts were done by models that had not written the code under review.

[alternatives/](alternatives) keeps the options that lost, each as a patch that names its base commit.

## The anchor

- [deadlines-research](deadlines-research.md): how other rollups enforce deadlines on their settlement layer.
- [anchor-rules](anchor-rules.md): the log, epochs and validator sets.
- [anchor-service](anchor-service.md): serving floods of registrations and readers.
- [summaries](summaries.md): keeping costs flat as the log ages.
- [absent-joiners](absent-joiners.md): when a registration enters a block.

## The reset

- [reset-and-carry](reset-and-carry.md): why there is nothing to roll back.
- [rollback-state](rollback-state.md): keeping the tip's state, against executing again.
- [carry-and-fallback](carry-and-fallback.md): why a receipt outranks a timeout.
- [bad-resets](bad-resets.md): lost turns, power cuts and the fallback.
- [cold-joiners](cold-joiners.md): a reset whose new validators have no data.

## Consensus and peers

- [consensus-core](consensus-core.md): the first departures from the paper.
- [rounds-without-gossip](rounds-without-gossip.md): wishes, hidden locks, the draw and missing links.
- [start-up-guard](start-up-guard.md): signing safely from a lost or restored disk.
- [no-peer-extends-a-wait](no-peer-extends-a-wait.md): fetching from peers that stall.
- [large-sets](large-sets.md): what broke at 150 and 500 validators.
- [gathering-votes](gathering-votes.md): collectors, for 1,000 validators.
- [peer-links](peer-links.md): what a message costs, and how links share bandwidth.

## How payments travel

- [how-payments-travel](how-payments-travel.md): the first three designs.
- [runs](runs.md): the hybrid that replaced them.
- [shards](shards.md): the choice of erasure code.
- [pool](pool.md): what the pool keeps, checks and refuses.
- [who-gets-room](who-gets-room.md): rationing what costs its sender nothing.
- [saturation](saturation.md): overload, when every payment went through the proposer.
- [congestion](congestion.md): overload and slow links, with runs.
- [scattered-backlogs](scattered-backlogs.md): why a backlog that clients had scattered crawled through empty blocks.

## The cost of a payment

- [signatures-in-lanes](signatures-in-lanes.md): Ed25519 with AVX-512 IFMA.
- [hashing](hashing.md): sixteen SHA-256 hashes at once.
- [ledger-layout](ledger-layout.md): two states in little memory.
- [ledger-speed](ledger-speed.md): a microsecond a payment.
- [way-in-and-out](way-in-and-out.md): posts and results at 200,000 a second.
- [cpu-per-payment](cpu-per-payment.md): where the time goes on separate machines.
- [runs-on-150-machines](runs-on-150-machines.md): what 48 machines hid, and the audit that passed on 32.
- [node-loop](node-loop.md): the collector, and the loop around the replica.

## Answers and wallets

- [receipts](receipts.md): an index that a reset does not touch.
- [archive](archive.md): keeping every final payment.
- [client](client.md): what a client can believe.
- [stale-answers](stale-answers.md): telling a stale, partial or foreign answer from the truth.
- [fate](fate.md): finding a payment by its nonce, and paying a payroll once.
- [cut-off-nodes](cut-off-nodes.md): sending clients elsewhere.
- [sharing-limits](sharing-limits.md): keeping one client from shutting out the rest.
- [typescript-client](typescript-client.md): a client for browsers.

## Operating

- [launch-ceremony](launch-ceremony.md): starting a real chain with no shared key.
- [health](health.md): one judgement for the status, the probes and the alerts.
- [disk-room](disk-room.md): going on when the disk fills.
- [ordinary-mistakes](ordinary-mistakes.md): old backups, jumping clocks and failed syncs.
- [cold-build](cold-build.md): the time to a first demo.

## Testing

- [simulator-findings](simulator-findings.md): the bugs that random faults found.
- [coalition](coalition.md): hostile validators that act as one.
- [scenarios](scenarios.md): faults on real processes.
- [load-and-check](load-and-check.md): the load and its checker.
- [baseline](baseline.md): the first build that was measured.
- [audit-on-32-machines](audit-on-32-machines.md): an audit that failed, and why.
- [auditing-the-carry-and-overload](auditing-the-carry-and-overload.md): checking the carry, overload and summaries from outside.

## Reviews

- [review-of-the-hostile-few](review-of-the-hostile-few.md): rounds, envelopes, the start-up guard and the carry.
- [second-review-of-the-protocol](second-review-of-the-protocol.md): runs, parts and collectors.
- [third-review-of-the-protocol](third-review-of-the-protocol.md): summaries, restores and catching up.
- [fourth-review-of-the-protocol](fourth-review-of-the-protocol.md): what a hostile turn may cost, and silent sources in a carry.
- [fifth-review-of-the-protocol](fifth-review-of-the-protocol.md): locks on empty blocks, and pruning beside a write.
- [sixth-review-of-the-protocol](sixth-review-of-the-protocol.md): many liars that hide the header of a locked batch.
- [review-of-the-lanes](review-of-the-lanes.md): the arithmetic of the signature and hash kernels.
- [false-answers-review](false-answers-review.md): a hunt for false answers, from the manual alone.
- [second-hunt-for-false-answers](second-hunt-for-false-answers.md): where the first had not looked.
- [third-hunt-for-false-answers](third-hunt-for-false-answers.md): where neither had looked.
- [fourth-hunt-for-false-answers](fourth-hunt-for-false-answers.md): full disks, thin quorums and what `register` checks.

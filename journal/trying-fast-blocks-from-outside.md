# Trying fast blocks from outside

Fast blocks, saved commits, collectors, measured waits, suspension and the standby had run only in their authors' tests. A tester, a model that wrote none of them, ran them on real processes. All runs had three cores of a shared machine, whose host took about a third of its time, so the waits below are no figures of speed.

## Restoring the anchor at ten blocks a second

[`restores.mjs`](../internal/lab/openbug/testdata/tallies/soak/restores.mjs) loads four validators with 150 payments a second, and kills the whole anchor every ten seconds or so. It comes back from the newest backup, from one of any age, from a mix, or with no `data/`, and half of the time without its notes. Validators are killed in the same instant. One may have been cut off before, another is wiped, and a third stays away. A registration may be on its way, and a reset or a second kill may follow.

A plain restore shows nothing, since nodes hand the entries back, and provers prove a lost block again within milliseconds. So the nodes read the log up to 3 s late, which leaves blocks that only the anchor's own readers know to be final, and proofs are held after the restore. The anchor must then never sign terms below a height that anyone has heard called final. At the end every such block and every final receipt must be as it was.

**The check can fail.** A build that hands no commit back in a roll call failed at its first restore: it signed terms at height 8, after 11 was final.

| Anchor | Restores; plain restarts | Validators killed; wiped | Resets just after | Final blocks; receipts | Lost |
|---|---|---|---|---|---|
| Single | 6; 2 | 18; 3 | 2 | 135; 6,336 | None |
| Single | 29; 4 | 69; 13 | 13 | 574; 36,136 | None |
| Three members | 28; 4 | 76; 12 | 9 | 560; 35,464 | None by the terms. The last sweep failed for the rig's reason below. |
| Three members, signers and a standby | 16; 6 | 62; 7 | 9 | 323; 20,032 | None |

In the third run every validator had been wiped at some time, and had skipped to a snapshot, so nobody could serve the early blocks. One node now keeps its disk.

## Half-failures

[The soak](../internal/lab/openbug/testdata/tallies/soak/README.md) had four copies, whose wallets passed flags that were gone, and whose checkers knew no transaction, replay or suspension. Only the newest is kept. It has about 160 rules, each from a sentence of the documents. These are the promises that it now also checks:

| Promise | Rule |
|---|---|
| A site that is mute, deaf, apart, lossy, flapping or frozen costs no reset, and does not stop finality. | H1, H2 |
| With half of the stake lost, the anchor rescues the chain, and takes the lost back. | H3, H5 |
| Each block's set is the one that the list of the suspended gives. | N5 |
| A standby takes over, and the pair never signs twice. | H4, C1 |
| A replay charges its own fees, and only it fails a covered payment. | P1 |
| A transfer is covered, a revoked one is never final, and a debt is paid once from two devices. | T1, T2, W1 |

It does not check the 1.5 s, which needs a quiet machine. All these runs had collectors on, four signers and a standby:

| Seed | Faults | Checks | Result |
|---|---|---|---|
| 11 | Three resets that revoked 315 payments, a wipe, and flapping | 446,101 | Passed. Finality paused for 1.6 s in the flapping. |
| 12 | Three half-failures, one through a reset, and two takeovers | 628,376 | A build shared the cores, and the clients themselves stalled for 7 s, which broke two rules about waits. One rule was wrong about a claim that comes before the escrow opens. Nothing else broke. |
| 13 | Five half-failures, two rescues, and three takeovers, two of them across a restore | 1,132,056 | **Failed:** [half of a split chain answered as if it were current](bugs/half-of-a-split-serves-a-rescued-chain.md). Six calls took over 5 s while four frozen nodes woke, which was not traced. Finality paused for 1.1 to 1.8 s in the half-failures. |
| 13, after that fix | Four half-failures, the same rescue, and a takeover | 840,892 | Passed. Finality paused for 0.8 to 1.5 s, and for 3.7 s in the flapping, while the machine's load was over 300. That was not traced. |

The checker caught a second transfer for one debt, and a validator that was left suspended, when they were planted in the last record. Its other planted errors were not tried again. Nor was the roll from the last release, which now switches protocol 8 on.

## The audit

| Seed | Pace | Verdict |
|---|---|---|
| 164385066 | 1 s | **Failed** for coverage alone. It looked for a recovering node only in the 2 s after a reboot, and the nodes took 5 to 8 s to load. Their logs show that they were recovering, so the audit now looks until their next fault. |
| 830007 | 100 ms, at 100 payments a second | Passed: 17 resets, a rescue, 16,854 payments rolled back, and 20 receipts revoked as the documents allow. |

The audit had never drawn the default pace. It now does in a third of its seeds. The run that passed was of `a51c0c27`, and so from before the closing, the forced withdrawal, and the audit's own races of grants.

## A calm hour

Four validators and three members took 20 payments a second for an hour, on the same three cores as all of the above. The host took 28% of the machine's time.

| Blocks | Rounds past the first | Elections | Resets; payments lost |
|---|---|---|---|
| 28,490 | 47, of which a node logged 4 as failed, one of them at the start | 7: in five a leader that had stalled for 0.4 s stepped aside, and two were called by others | 0; 0 of 73,470 |

So this misses "no failed round and no election", and says little about a quiet machine. No alarm fed another: the elections were over two minutes apart.

## The ways out

[`wayout.mjs`](../internal/lab/openbug/testdata/tallies/soak/wayout.mjs) uses the commands, with `close_after` at 10 s. A thief overhears every forced withdrawal and claim, and a payer of real money follows the manual's two rules. It has run once, and all held:

| Attempt | Result |
|---|---|
| Forcing with a replaced key, a hot key, reserved money, an amount that wraps, or a doctored copy | Refused |
| Forced and ordinary withdrawals race under one ID, through two resets, a restore, and restarts, and the thief posts each again | Each of 18 orders paid once. |
| An idle chain with a validator down, and the anchor down for 45 s | It stayed open. |
| Claims by a replaced key, a hot key, a hold's merchant and a stranger, and proofs from an old disk | Refused |
| All validators die with a payment, a claim, two deposits and a forced withdrawal on their way. After the closing the anchor is twice restored from before it, the validators return with later blocks, and all claim again, for two addresses. | The closing kept its ID. The payouts and the fee account came to the opening and the deposits, to the unit. |

Its validators are honest, so it shows nothing about censors. Reading the design and the code found more than running them. An exit paid the account's own address by default, which after a handover is the replaced key. Censors could have failed every forced withdrawal by keeping arrears for ever. An account that had not migrated could have paid one ID by a plain order and by force. All three were closed before the code landed.

## Grants and the books

The tester did the guides' jobs with bad input: six racing payments on one limit, three racing captures of one hold, a payroll and a withdrawal beyond a limit, a proposal that was signed before its grant's end, the last release's wallet with a replaced key, and doctored links. Nothing passed a limit, a hold or a final revocation. The guide to reconciling then gave four accounts' proven balances, with holds, sponsors and a claim among the postings.

One piece of advice was wrong. A refused payment under a grant said to run `kestrel wallet cancel ID`, with no `--account`. That led to a cancel on the hot key's own account, which printed `CANCELLED` while the order could still pay. The advice now names the account.

# A ninth review: voters with different targets

An independent reader attacked the newest changes, above all their safety. **The review was not empty.** It found no breach of promises 1 to 4. It found two ways for a hostile old set to stop new payments, which `docs/promises.md` limits to 35 s. Both are mended. Each figure is from one simulated seed.

## Half of the new set refused the other half's carry

A hostile old set can give each validator different certificates. In both attacks two of four honest validators end up insisting on a branch, and the other two on nothing. The first pair refuses every fresh batch, and the second refuses the carry. Idle blocks go on, so no renewal comes.

| `TestVotersThatWaitForNoMoreOrphansTakeAnothersCarry`: a new payment's longest wait | Control | Before | Mended |
|---|---|---|---|
| One pair's late targets are used up. Then come a served branch and a higher one that is hidden, which only the other pair waits for and gives up. | 16.8 s | None in 46 s, and by reading never | 18.6 s |
| One pair's list is filled with eight higher certificates that lead nowhere, so it has no room for the branch's. | 11.8 s | The same | 13.0 s |

The two mends before this one each tried to make voters agree on the target. They can't, since what each keeps and waits for is capped. So now they need not:

- A voter takes any certified carry that goes on from the end of its own route, once it would take a fresh batch there. That parts from nothing that it insists on, so no receipt is worth less. This replaces the second route that it kept for late certificates.
- A proposal's certificate counts for this even if there is no room to keep it.
- A validator that has refused a fresh batch proposes all that it holds in its next carry, though no quorum claims to hold that. The first rule alone failed the test: the other pair claimed nothing, so the carry was no longer proposed. A liar's fresh batch can thus cost each honest proposer one failed round.

With the late targets used up at all four, the higher certificates pushed out the honest commit's, and the model reported a holder that gave up its orphan. The promises already make those receipts depend on the old set, so that stays, and `docs/protocol.md` now says so.

## What held, by test

`TestAVoterWithoutTheLedgerTakesNoFalsePrevoteQuorum` has two liars and three joiners without a ledger, who together are a quorum of seven. The liars vote for a carry or a fresh batch that nobody made. No joiner followed a quorum that was too small, forged, or signed for another block or round. In the control the honest keys sign it, and the joiners do follow.

## What held, by reading only

- **Blocks taken on a prevote quorum.** The first quorum has no vote of that kind, and only a carry can move the tip by more than one batch. A node announces and signs custody of only what it keeps.
- **Marks.** A key that a summary forgot was in no later set, so its floor covers every vote. Leaving and joining within one call to the anchor gives no false mark. A replayed request to start can only use a mark up.
- **Renewals.** One needs an honest request while the checkpoint stands still, and its reset revokes nothing that a holder then supplies in time.

One doubt was not tested. A validator's own pauses count toward its 53 s: up to 30 s while it fetches a loan, and 30 s more while blocks are late. With liars that withhold custody, that could bring a needless renewal.

## Seeds

After the mend, 300 random seeds passed, and 299 of 300 coalition seeds. In seed 99000165 a fresh payment waits 4.16 s, with or without the mend. It was not diagnosed.

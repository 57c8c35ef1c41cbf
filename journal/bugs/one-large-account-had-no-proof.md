# One large account had no list, no claim, and stopped everybody's proofs

**Found by** two testers, both models.

**How it showed.** With 25,000 grants, `wallet balance` and `wallet grant list` failed with `too_large`. With 76,000 holds of eight keys, `escrow proofs` stopped at that account, so most others had no line, and the account could never claim.

**Cause.** One proof had to hold all of an account's grants and holds, and nothing bounded those. TypeScript also read at most 8 MB of an answer, which is less than a node sends for 2 MB of grants.

**Fix.** Nodes, the file of proofs and the anchor take them [in pages](../pages-of-grants.md), and both libraries follow those. From protocol 9 an account's grants and holds also have a cap.

**Cost.** `/grants` and `/worth` now refuse a parameter that they don't know. A claim in pages needs an upgraded anchor.

**Tests.** `TestManyGrantsAreListedInPages`, `TestAClosedChainProvesAnAccountWithAnyNumberOfHolds`, `TestThePagesOfAClaimCountEachHoldOnce`, `TestBothLibrariesListAndClaimAnAccountThatTakesSeveralPages` and `TestOnlyAFreshBatchKeepsToTheCapOnGrantsAndHolds`.

# An audit that heard no votes called true balances wrong

**Found by** one run of the audit, whose guest spoke too old a protocol to hear the validators. It reported 11 wrong committed balances. Its record was not kept, and two more such runs showed nothing.

**Cause.** The audit compares a committed balance with every block that it knows at that height. It knows some discarded blocks only by their votes, since its streams miss a few and its survey sees only the final chain. With no votes it took such a block's balances for wrong.

**How we know.** We took the votes, headers and certificates out of the four saved records that have balances, all of which pass. One then gave 300 wrong balances, all at one height, and the others none. That shows the audit's fault, and fits the lost record, but can't prove that its 11 were the same. By reading, a node answers only if its state is at the very batch of the height that it names.

**Fix.** Such a balance is now a lack of coverage, if no vote was heard on a fork that may have had the block. The run fails either way, and a record with votes is judged as before.

**Also.** The rule for renewals was thought to flag one that liars bring by withholding words. It does not, since it counts a liar's stake as out.

**Tests.** `TestARecordWithNoVotesFailsForThatAndCallsNoBalanceWrong` and `TestBlocksNeedNotPauseForARenewalIfTheQuorumNeedsLiars`.

# A resting chain made a late run look prompt

**Found by** a tester, a model, with the script of [an earlier bug](dead-owners-late-run-beats-cancel.md).

**How it showed.** An owner's links stalled for 3 s during a large cancel. Two of 400 cancelled payments paid.

**Cause.** A run's age was its count of blocks times the block interval. That interval became 100 ms, but a chain at rest still makes a block a second, so 3 s passed for 0.2. The simulator's races of cancels all ran at a block a second.

Played at the default pace, they also showed an offer that sat in the stalled link and reached a proposer in time for a later turn. That had always been possible, but needed the same proposer twice.

**Fix.** The age goes by the batches' dates too. In a large cancel, a proposer drops the offers of a peer whose last status is that old.

**A second fix.** A status that went through a collector could overtake an offer in the direct link, and make it look prompt. So an offer now carries the height at which it was cut, as a run does, which costs about 10 bytes. Only an offer of an earlier build still goes by the status. `TestAnOfferThatAStatusHasOvertakenIsStillLate`

**Test.** Most races of `cancel_after_cut_test.go` now run at both paces. `TestALargeCancelBeatsAStalledRun` failed in all four cases at the default one, and in two with only the first half of the fix.

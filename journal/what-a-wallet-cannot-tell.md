# What a wallet can't tell

A reviewer, a model, listed these as bugs. Each was read again for a fix.

**An old book that overruled a hold.** It was said to count pruned payments as compared. Only books of format 3 did so, and both later releases ignore that count in such a book. In format 4 only `waive` raises it. The expected failure had written format 4, and so showed a waiver. `TestAnOldBookThatOverruledAHoldHidesNoPrunedPayment` writes format 3, and passed with no change to the wallet.

**A salt that matches by chance.** The payment is, byte for byte, the one that the new ID would have made. Holding every match would refuse each true repeat, and a script that always answers `pay` would then pay those twice.

**A killed command whose payment is forgotten.** The book has one open order, and the account counts one payment more than the book knows. Either that order paid, or its post was lost and another device paid the same terms under another ID. The ledger is the same in both. A wallet that took the payment for its own would pay the other ID twice, which `TestAForgottenPaymentIsNotTakenForTheBooksOwn` forbids. Saving the signed payment first does not help: the book always has. But this is no limit of every design. If each account kept a sum of its order keys, the wallet could test its guess. That changes every account's leaf, which released wallets verify, so it was not built, and the bug is listed as open.

**An order that the table has forgotten.** A proof that it has no record needs a commitment to every past order, and the table is bounded on purpose. A hash of each account's orders would do no better than its count does, since a wallet needs all of them to check either. No fix was built.

**Twins.** `TestTheTwinsOfAWalletsLimits` has the other run for a salt, for a debt with two names, and for a distant date. Each gives the wallet the same calls and the same chain as the expected failure, and needs the answer that it gets.

**One node under two URLs.** Two honest followers can send the very bytes that it sends. Only validators' keys cost anything, and counting only validators would refuse every wallet that reads from followers.

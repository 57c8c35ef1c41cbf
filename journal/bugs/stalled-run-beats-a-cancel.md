# A run in a stalled link beat a cancel

**Found by** a tester, a model, on real processes.

**How it showed.** On a busy chain, an owner was cut off for 2 to 3 s while others took voids. 5 to 12 of 30 cancelled payments paid.

**Cause.** The owner made a run before it missed its peers. The link survived and delivered it, and a proposer listed a run whatever voids it held.

**Fix.** A proposer spells out its voids for the runs that it lists, and every draft puts each in its payment's place. The tester's script then paid none of 270.

**What lost,** by reading. Leaving such a run out would let a client spoil every run for one fee each. Spelled payments go first, so a void that was only spelled out would come before its sender's earlier nonces, and be skipped.

**Cost.** While it holds any void, a proposer looks up each payment that it lists. It spells out at most `max_batch` in all, which bounds the voters' work.

**Left.** In a large cancel only a sender's four owners have the voids, so among more validators the proposer may have none. To mend that, owners would send them to the coming proposers, and every run would wait half a second for that while anyone claims a large cancel. We did not build it, since any guest could then slow the chain. `TestOpenAStalledRunBeatsALargeCancel` shows the case.

**Tests.** `TestACancelBeatsARunInAStalledLink`, `TestAnOwnerWhoseLinksStalledProposesNothingCancelled` and `spread/voids_test.go`.

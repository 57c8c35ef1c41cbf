# Slow, absent and lost looked alike

**Found by** testers, models that had not written the code. It is what [two](copies-choke-a-joiners-link.md) [earlier](slow-joiner-never-gets-the-ledger.md) fixes had left open.

**How it showed.** A joiner on a slow link asked other holders for copies of a batch that was still arriving. The copies filled its link, the carry timed out, and receipts were revoked. At 2 Mbit/s or less a new node never got a snapshot, since its sources' statuses waited behind their pieces, and they counted as gone.

**Cause.** The replica saw only whole messages, and a peer that lacked a thing said nothing.

**Fix.** Links report frames as they arrive, and peers refuse what they will not send. [One way to transfer](../one-way-to-transfer.md) has the design and the figures.

**Test.** `TestCopiesOfTheNextOrphansDoNotChokeAVerySlowLink` and `TestAFullLinkDoesNotHideASnapshotsSources`. Both were expected to fail before, and their modelled link now reports frames as a real one does.

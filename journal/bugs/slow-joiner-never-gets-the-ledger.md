# On a slow link a node never got the ledger

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** A reset needed two empty joiners, each on 4 Mbit/s. In 180 s each received 90 MB, and neither had the ledger of 4.8 MB. No payment committed.

**Cause.** A piece took longer than its 1.2 s, so it was asked of one source after another, and the copies shared the link. After 5 s with no whole piece the node threw all pieces away, and began again behind those copies.

**Fix.** Unless a later request has overtaken it, a piece is asked for again only once none has come for twice the time that one takes. That estimate falls at once and at most doubles with each answer, so only a run of liars can stretch it. Until the first piece, tries slow to 2.4 s after 5 s. A stalled snapshot is kept for a minute if an honest validator lists it, and for as long as it would be chosen again. A loan is still given up, since a hostile third could vouch for it for ever.

| Link, Mbit/s | Ledger | A payment was final after | Now |
|---|---|---|---|
| 2 | 4.8 MB | over 180 s | 49 s |
| 4 | 4.8 MB | over 180 s | 28 s |
| 6 | 4.8 MB | 29 s | 17 s |
| 12 | 24 MB | 64 s | 37 s |

**What lost.** Slowing every failed try made a lone honest source far harder to find among liars. Slowing the first piece's from the third cost a loan one of its five tries.

**Cost.** In a model of 1 Gbit/s with one honest source among 11 silent liars, 30 pieces take 59 s on average and 378 s at worst in 100 draws, where they took 28 s and 181 s. With 4 liars of 12, or 3 of 4, the times are unchanged.

**Not covered.** Peers keep a snapshot for a reader until about ten newer ones are written. With `snapshot_every = 8` and five blocks a second, followers on 4 Mbit/s or less still never got 9.6 MB. The defaults give over two hours on a quiet chain.

**Still open** at 1 and 2 Mbit/s, as another tester found. With a snapshot every 40 s, four followers did not get 9.6 MB in 330 s, and began 9 to 35 downloads each. At 3 and 4 Mbit/s it took 83 and 30 s. We infer that statuses wait behind the pieces, so that the sources count as gone. A model with that delay never ends either. No fix was tried, for lack of time. It would have to count a linked source as present in `pull`, `consider` and `fetchSnapshot`.

**Test.** `TestASlowLinkGetsASnapshotInTwiceTheTimeThatItNeeds`. `TestOpenAFullLinkHidesASnapshotsSources` is expected to fail.

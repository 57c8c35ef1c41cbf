# Leads: standby fixes

A tester, a model, had no time for these. None is a shown bug, and some may have been mended since.

- **A healing split can suspend healthy validators.** Five validators each lost all peers for 34 s, and were healed at once. The anchor listed three as `unable` on their stale polls, no rescue followed, and two stayed out for 31 and 42 s. Once in 11 tries (`lib/healed_split.py`). `rescueByFirst` acts on the first polls that say able; it could wait a poll's time after the able set changes.
- **A signer in any crash loop may put a rescue off,** since its key says able between deaths. Seen only with full disks.
- **`kestrel load` can stop learning blocks after a split's rescue.** `lib/split_soak.py 7 400 split` saw none for 276 s, and `check` reported broken liveness, while the anchor's checkpoint rose. In a shorter run the load stood at height 24 with the chain at 68, and a wallet's payment became final. Perhaps `learnBatch` waits on a cut-off node that announces anchored blocks without their batches. Not traced, and no payment was probed in the 276 s run.
- **`kestrel status` told of a rollback that may not have happened:** "fork 2 to 3 at block 24, rolling back at least 1 block and 1,594 payments", though fork 2 had no quorum. The steps are those of `second-split-costs-a-useless-reset`, under load.
- **Three of four holders cut from their peers halt the chain** (70 s watched), though their standbys reach each other and the fourth. Each standby counts only its own key.
- Read only: a deep rollback or cold load of over 30 s on the slower part of the set now makes it `unable`, so a rescue may reset again. Try at full size.
- Read only: a sight rides only on a vote, so a suspended validator's floor passes its signer's horizon, and a takeover then doubts the record.
- Read only: `signer allow` with another memory than the signer's, while the signer is stopped, is undone at its next start.
- Not run: denials, a closing that is logged again after a restore, hidden validators in a split, a change of two-thirds of the stake with signers.
- My script for a closing never got one (`close_after=30s`, epochs of 8 s, stops of 34 to 70 s), so readiness on a closed chain is untested. I did not find out why.

# The simulator demanded less progress than the documents promise

**Found by** a model that read the checkers for what they excuse.

**How it showed.** Several halts that testers showed on real processes could never have failed a seed.

**Cause.** Payments were owed only while a quorum of every set so far was up, so no leaver could ever go for good. A node that had lost a disk counted as down, so a quorum that needed one owed nothing until all was healed. And every node began with a sound signing record.

**Fix.** Payments are owed with a quorum of every set since the one that signed for the last anchored fresh batch, which the model works out by itself. A quorum that needs lost disks must anchor a fresh batch within two minutes, with the liars still at work. In four seeds of seven a leaver is switched off as soon as its status allows, and the model checks that it is not among the ledger's holders. Three of four begin with no records.

Writing that check showed a gap in `still_needed`: a key that joins and leaves between two checkpoints is in none of their sets. Its leave now counts too.

Of seeds 1 to 1,500, 107 needed lost disks, 50 had a renewal, and 40 released a leaver. None failed.

The fault budget keeps those seeds from losing every honest holder of a loan's batches. `TestStrandedLoansUnderRandomFaults` starts from that state, adds random faults, and demands an anchored fresh batch within two minutes of their end. Its seeds 0 to 39 passed.

**Tests.** That one, and `TestSeeds`.

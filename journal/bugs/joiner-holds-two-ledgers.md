# A joiner with `accounts.csv` holds two ledgers

**Found by** a model that read the journal.

**How it showed.** A download that began before the opening balances were read built a whole ledger beside them. With 200 million accounts that would pass 16 GiB. That size was not run.

**Cause.** A download shares memory only with a ledger that exists at its first piece.

**Fix.** Reading the opening makes such a download drop its pieces. It takes them again afterwards, from its partial file if there is one. The store's four states now have names (`holding`), and a node that has had a snapshot needs no accounts file at any path.

**The option that lost.** Not reading the file during a download would let a peer that drips pieces keep a node from replaying for good.

**Cost.** With no partial file, the early pieces are fetched twice.

**Test.** `TestADownloadThatBeganFirstGivesWayToTheOpening`, `TestADamagedFirstSnapshotNeedsNoAccountsFile`.

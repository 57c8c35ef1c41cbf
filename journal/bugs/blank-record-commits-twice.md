# A rebuilt home's blank signing record passed for sound

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Three of four homes were made again for their old keys, by `testnet --only` or by `init` with the saved key. The three signed "on the record's word", and fork 0 got two committed blocks at one height.

**Cause.** `CreateNode`, which every command that makes a home calls, wrote a record with no owner and no marks. That says "this key has never signed", which only the anchor's log can know.

**Fix.** Nothing makes a record but the running node, and `signer.Create` is gone. A new key begins through the log's `started` entry, as a joiner with an empty disk always could. Three of four random seeds in the simulator now begin that way too. Blanks that earlier releases left, opened or not, count as lost.

The audit then caught a new follower that called itself `recovering`. Only a member of the set now does.

`signer/` also has a lock of its own. The home's lock lies in `data/`, so emptying that under a running node let a second process sign.

**Cost.** The record's version is 3. A founder or joiner waits for one entry of the anchor's log before its first vote. A new follower is ready only once a quorum has answered firmly.

**Tests.** `TestANewHomeHasNoSigningRecord`, `TestAnEmptiedDataFolderLetsNoSecondProcessSign`.

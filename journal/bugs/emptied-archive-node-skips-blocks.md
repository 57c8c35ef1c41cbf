# An archive whose `data/` was emptied skipped blocks that its peers still served

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** On a chain whose validators had begun to prune, an archive's node lost `data/` and was back in 12 s. It lacked 90 blocks for good, and answered 404 for a final payment.

**Cause.** The archive took blocks only from its own node and from `sources`. A node with no state must start at a snapshot, and peers keep far more blocks than their two snapshots reach back. No rule about when to jump could mend that.

**Fix.** The node's peers are a source for every archive (`internal/node/linked.go`). It asks them for headers and batches as a node that catches up does, and the node's own copy of the anchor's log vouches for them. So a gap is filled, and damage mended, with no `sources`. The peer protocol is unchanged.

**Cost.** A new archive now fetches all that its peers retain. A gap older than that costs no request.

**What is left.** Blocks from before the summary at which the node's own log starts can come only from `sources`, since it has no entries for them.

**Test.** `TestAnArchiveFillsFromPeersWhatItsNodeLacks`, on real sockets. No test has a peer that lies to this source; the archive checks whatever any source gives (`TestTakesNothingFromALiar`).

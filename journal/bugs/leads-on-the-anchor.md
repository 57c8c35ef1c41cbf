# Leads on the anchor

**Found by** a model that listed what the journal and the manual admitted. These were settled by reading, but for the tests named.

The testers' leads have their own files: [`/v1/terms` on a damaged file](terms-fail-on-a-damaged-file.md), [damaged tables](damaged-departed-stops-anchor.md) and [a short file](short-backup-clears-damage.md) are fixed, and [an aged chain's upgrade](aged-chain-never-upgraded.md) was no bug.

**A guest strands an empty node inside a gap.** It could start the node's log from an old summary while the anchor was out of reach. [A node inside a gap now skips](second-history-passes-for-the-first.md), and an empty one has no blocks that a reset could have cut. `TestANodeInsideAGapSkipsOnlyToASummaryOfItsOwnHistory`.

**A node that restarts while the anchor is down neither votes nor answers.** No bug. Only the anchor can say that no reset has come, and a node that guessed could answer from a discarded fork. The halt ends when the anchor is back, as the scenario `anchor-outage` shows.

**The anchor can be flooded.** Requests are shared among sources, [posts take turns](anchor-posts-take-no-turn.md), and validators' proofs have a queue of their own. Someone with very many addresses can still take most of the connections, and nothing tells a validator's connection from theirs before it is accepted. That can delay finality or bring a reset, and gives no wrong answer. The manual asks for a private network or a proxy, which also covers tokens in plain HTTP.

**A joiner's token can't be revoked alone.** No bug. A registration must be signed by its key, so a token that leaks is of no use to anyone else (`TestAJoinersTokenOnlyRegisters`). If the key's holder is no longer trusted, `kestrel remove` bars it. To lower a limit, a new operator's token revokes all joiners' tokens, and takes no stake away.

**The anchor's key can never change.** The genesis file names it, and wallets trust nothing else. That is a limit of the design.

**`api.admin` has no login.** No bug. It is off by default, serves only Go's profiler, and the node warns if other machines can reach it.

**A failed write stops the anchor or a node.** No bug. After a failed sync nobody knows what the disk holds, and going on could confirm what is not saved.

**`--alone` on an old copy signs a second history.** Only if no holder of the first is in reach. It is the operator's word that there is none, for when a quorum is gone for good, and [nothing can check that](restore-goes-by-a-replaced-set.md).

**An old backup leaves a gap for good.** Any holder [refills it](restore-gives-up-on-slow-holder.md), and nodes inside it skip. Entries that nobody holds can't come back.

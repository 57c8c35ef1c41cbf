# An ordinary mistake does no lasting harm

The manual of `a82e196` held a list of things never to do. Trying each as an operator would showed that most did lasting harm, and in silence. Two needed a design; the rest are refusals with a test each. The alternatives below were reasoned through and not built.

## The anchor's second history

An anchor on an empty disk, a log cut to its header or an old backup signed new entries at indexes that it had used. Nodes that restarted accepted its head, because they compared only lengths.

**Readers.** The head already signed the hash of the last entry, and each entry's hash covers all before it. So a reader that holds the log needs one comparison, plus the length that it held before it sent the challenge (`Log.CheckFresh`). No Merkle tree is needed.

**The anchor.** Nothing on its own disk can show that the disk is old.

| Option | Why not, or why |
|---|---|
| A high-water mark in a second file | A backup of the home restores both. |
| The file's inode or birth time | A volume snapshot keeps them, and an honest move changes them. |
| Refuse once a reader is ahead | The first epoch is signed at start, before any reader calls. And `from=` is unsigned, so anyone could stop the anchor. |
| A roll call, and readers hand entries back | Chosen. The anchor's own signature makes a returned entry good whoever sends it, so the mistake is mended and not only noticed. |

The thresholds trade safety against the reset, which must work when validators are gone:

- **All the stake** ends the call at once, so an ordinary restart costs one retry of the nodes, at most 1 s.
- **A quorum** ends it only after 3 s. Ending at the first quorum would miss the few nodes that alone had read the last entries.
- **Over a third** ends it after 15 s, since it includes an honest validator.
- **Nobody** at first ended it for a new chain. [That let an unused copy sign](false-answers-review.md), so it is gone.

On a devnet of five validators, with one run of each on a busy machine, the anchor was ready 0.33 s after a plain restart, 0.35 s after starting on an old backup, and 0.45 s after starting with no `data/` or a log cut to 20 bytes. Its log had at most 44 entries; handing back a long one is not measured.

One contradicting entry does not stop the anchor. After a second history has been thrown away, anyone who kept an entry of it could then stop the anchor for ever. It takes over a third of the stake, each showing such an entry.

What is left: an entry that no validator had read when the disk was lost is gone, though its registration was acknowledged.

**For summaries.** `GET /v1/log?from=N&after=HASH` has the anchor compare the reader's hash at any length. A reader that keeps only a summary can do the same with the summary's length and hash, and a head that signed that pair would be its consistency proof. Once nodes prune the log they can hand back only its tail, so the anchor's backups must then reach into what they keep.

## Clocks that jump ahead

The first idea was to let a batch's time fall again. That is unsafe: a payment is proven `dropped` by a batch dated past its expiry, and could then be paid after all. So a wrong time must never get into a batch, and no rule about blocks changes.

| Option for nodes | Why not, or why |
|---|---|
| Ignore a jump until it has lasted a minute | A machine that wakes from sleep must notice at once, or it serves stale answers. And a node that starts on the wrong time has seen no jump. |
| Separate clocks for timeouts and for dates | It needs a second time in the proposer, the voter, the pool and the pace of blocks, and still can't tell which date is right. |
| Go forward only as far as the anchor's clock bears out | Chosen. It is one `min` in the node's clock, and the replica is unchanged. |

The lead of 5 s lies between two limits of the replica: it notices a pause of 3 s, and refuses a batch that is 10 s ahead. The anchor's time comes from the `Date` of its answers, and a node signs nothing before it has had one. A node that must go back by over 10 s starts afresh in its process, since every timeout is an absolute time.

The anchor has no second clock to ask, but it can wait: it counts real time, and follows a setting only once that has lasted a minute. So a brief jump of all machines at once reaches neither an entry nor a batch. A jump of the anchor and a quorum together that lasts over a minute, or spans a start of the anchor, is still believed, and [payments then go by the batches' time](bugs/joint-clock-jump.md).

A genesis time in the future needed no rule in the nodes. The anchor signs nothing before it, so they get no head.

## Addresses

A checksum in the letters' case keeps every stored and documented address valid. JSON stays in lower case, since programs compare it as text. Asking only for a curve point would pass half of all slips, so the wallet asks for a point of the main subgroup, as every key made from a seed is. Of 3,840 one-digit slips in four addresses, none passed with the checksum, and 242 (6.3%) passed in lower case.

## A failed fsync

Linux marks the pages of a failed fsync as clean. After a restart they read back well, and a second fsync succeeds without writing them. `reclog` now writes each record past its synced mark again before it moves the mark. The test uses a model of that cache, and not a failing device.

# Leads in the changes for speed

Three testers, all models, read these changes and ran them on four or five nodes. These are what they had no time to show, so none is a find.

## Sweeps, batches and restarts

- `ForgetPending` could erase a drop that is still queued, so that a stream never tells of it. Two tries did not trigger that.
- `isFull` in `spread/traffic.go` goes by `max_batch`, so a batch that the quorum's speed has cut counts as having room.
- A node measures its speed by `Header.Count`, while the limit counts `Room`. Batches of imports were not tried.
- Beaten transactions of 1,000 rows seemed to keep their room in the pool for seconds.
- With syncs of 250 ms and four nodes on one core, a load that went on got only a trickle, before these changes too. Its recovery was not tried.
- One run with `--snapshot-every 3` flagged 159 answers. The 14 that were read were refusals by a node that had probably skipped to a snapshot.
- The thin tree of a large ledger, followers, lies about speed, and wrong or early intents were not tried.

## The anchor's notes

- A stale note in a full `/dev/shm` may outrank a fresh one in the cache.
- A quorum and `--alone` together may skip the check for lost entries.
- Retired machines' notes may count as whole for a backup of their time.
- A validator with a full disk said "133 more can fail" in `kestrel status`.

## The replay, and catching up

- An archive or a proof that a validator serves before it has made up its checks may hold a lying quorum's forgery.
- A line of over 1,024 orphans whose holder dies midway might lose open arrears, as a damaged orphan does.
- A restarted proposer seems to forget open conversions, and may name a run that voters hold back.
- No replay on real processes reached the limits on rows and memory.
- A last call reaches a transaction's sponsor even if only its payer signed. With a busy sponsor, one call lets many users' orders pass a hole.

## The simulator's end check

A second reader found it stricter than `1d6938b0` on causes, and looser on time. An excused payment may now wait for its whole life, as the manual says. A new nonce payment that lacks its money is excused too. A revoked payment that is followed can miss its last call, expire and pass. A check for that was written, but no seed failed it even with the last call taken out, so it was left out.

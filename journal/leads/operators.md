# Leads: operators

A tester, a model, had no time for these. None is a shown bug, and some may have been mended since.

## Seen once, with no script

- **A member that loses `data/refill-*.log` forgets that its log has a gap** (`refill.load` in `internal/anchor/authority/refill.go`). `group status --check` then fails for good, and names only the two sound members as having the gap. Seen in `soak/soak.mjs` with `AGE=1`, seed 7.
- **After a gap, `/v1/movements` from 0 answers 410 for good.** N8 allows it, but whoever pays out and was behind the gap's end can't learn of those claims.
- **A node that lost `data/books/batches-*.log` is ready, and answers 404 for final payments, for a second or two** before it has refetched them. `Kestrel-Covers` says so.
- **After a restore from before a rescue, finality takes 16 s to return,** since the roll call waits `minorityTime` for the set that is gone.

## Only read

- `checkSetAfter` in `internal/cli/register_set.go` does not check that the node which answers is this home's, or of this chain. Any view with no quorum passes every change.
- With a signer, `register` takes the address from `signer.toml`. After a change of `peers.advertise` or `peers.hidden`, as `docs/operating.md` and `launching.md` describe it, it would say "already, and that is final", and exit 0.
- Revoked API keys are looked up only under the server's own key (`RevokedAPIKeys`). A node with a rotated key and an old `api-keys.toml` would accept them again.
- A closed chain enacts no change of rules (`goOnClosed`), so its anchor's key can never be replaced, though it pays claims for ever.
- `escrow=false`, `max_outflow=1` and `block_interval=1m` (with a long epoch) need no `--drastic`.
- If a member's user has the home as its `HOME` and no `XDG_CACHE_HOME`, the `reset-*` notes lie inside the home. `group backup` copies them, and a restore takes them back.
- The switch does not ask what build a signer or a standby runs.
- `escrow proofs` does not act as the home's owner (an earlier tester's lead, not tried).

## Not tried

- Launching with TLS, the Kubernetes manifests, homes of releases before `3a79a525`, full disks, and the runbook's cure for a damaged old file of the anchor's log.

## The rigs

- `soak/soak.mjs SEED SECONDS DIR [ACTS]` does random operator's acts under payments, deposits and withdrawals. It checks receipts, balances, movements, enacted rules, the escrow and progress, and prints `!!!` for a fault. `OLD=BINARY` mixes builds, `AGE=1` makes a summary and a gap first, and `JOLT=1` pauses processes. Its wallet pays nothing in a run whose first deposit comes before the escrow opens.
- `soak/damage.mjs SEED SECONDS DIR 1|2` damages one file of a follower or an archive at a time, and compares about 90 answers. For `orders?old=true` it compares only the status.

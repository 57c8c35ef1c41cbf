# Leads on history

Testers, which were models, left these unproved at `bc27dc4`.

| Lead | Settled in |
|---|---|
| A skip to a snapshot and then a restart hides payments | [pages-lose-payments-after-restart](pages-lose-payments-after-restart.md) |
| `Kestrel-Covers` is from before the lookup, and a covered repost got `nonce_used` | [wait-has-stale-covers](wait-has-stale-covers.md) |
| Orphans are not kept while they are read, or at a start on a full disk | [start-on-full-disk-deletes-orphans](start-on-full-disk-deletes-orphans.md) |
| A deleted `places-N` comes back empty | [deleted-places-comes-back-empty](deleted-places-comes-back-empty.md) |
| Deleting `data/index` loses settled orphans' receipts | [restart-after-skip-forgets-reverted](restart-after-skip-forgets-reverted.md) |
| A losing rival's receipt is 404 after a restart, and a bad `timeout` gets no 400 | [wait-has-stale-covers](wait-has-stale-covers.md) |

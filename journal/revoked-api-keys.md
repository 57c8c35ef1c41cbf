# Revoked API keys are logged at the anchor

**The problem.** A home that was made from an old backup on a new machine took a key that had been revoked since. Nothing on that machine differs from the day of the backup, except the clock. So the fix must use the clock, distrust every restore, or ask somebody else. We reasoned about all three, and built only the last.

| Option | Verdict |
|---|---|
| Keys that expire | A revoked key still comes back until its date. Released keys would have to be given a date, and would then stop for callers who did nothing. |
| Stamp the home with its machine, and suspend all keys elsewhere | A disk image carries the stamp along. A backup from before the upgrade has none, nor has a home that a pod makes from a secret, and those must be trusted. |
| Suspend all keys if the home was last used long ago | A long outage would need an operator, and a quick restore would still pass. |
| An account in the ledger for each revoked key | A fee keeps strangers out, but every operator would need money, and members have no ledger. |
| A table beside the anchor's log | It needs its own replication, and its own way back after a restore of the anchor. |
| A fact in the anchor's log | Chosen. A node reads that log before it is ready anyway, and nodes bring a restored anchor its lost entries. |

**No new protocol.** A summary keeps the newest fact of each kind, also of kinds that its release does not know. Each revocation is therefore a kind of its own, and is not binding. One fact for each server, with all its marks, would have been smaller in a summary. But its entries grow with each revocation, and a stranger could have filled pages of the log with large ones.

**The wait.** A node takes none of its file's keys until its log is as new as its start. That would blind scrapers whenever a node restarts while the anchor is down. So a note in the machine's memory spares a restart the wait, and only a reboot or a move has it.

**What is left.** A revocation that never reached the anchor dies with its machine. And followers' keys are free, so strangers can use up the 4,096 places that anyone may take. Evicting old marks would let them bring a key back, which is worse. Validators and the anchor keep places of their own.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

`apikey remove` leaves a row named `revoked.…` in the file. The running server has the anchor log a hash of that key within a few seconds, and keeps it in the home's `revoked-keys/` too. So neither an older file nor an old backup on a new machine brings the key back. A node's revocations hold for every node that runs under its key, and a member's hold for all members.

After a reboot or a move, a node answers the keys in its file with 503 until it has read the anchor's log, as it must before it is ready. A `witness` volume spares it that after a reboot. The probes, calls that need no key and commands that are given `--home` don't wait. A member waits too, [but for the calls of its roll call](bugs/restored-member-takes-a-revoked-key.md).

Only a logged revocation outlasts the machine. So if you remove a key while its server is stopped, or while the anchor is down, back the file up. The log takes 4,096 revocations from anyone. After that it takes them only from the anchor and from keys with stake, until each has 64 or the log has 12,288. A server warns in its log while one of its own is missing there.

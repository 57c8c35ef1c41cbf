# Leads: replay and history fixes

A tester, a model, had no time for these. None is a shown bug, and some may have been mended since.

- `replay/turn.go` tries only the first 16 windows. On protocol 9 a window can stay open for an hour (an uncovered nonce payment; it ended after five minutes before), so with over 16 holes the covered orders of later windows may miss their last call and expire.
- Orders behind a hole now wait up to 20 minutes, in the validators' memory only, and must be proposed in their last 30 s. A stall of 30 s then, or a restart of all validators meanwhile, loses what used to pay after five minutes.
- The receipt index is written as version 4 before the switch. 1d6938b0 should take such a run for damaged and index its whole history again on going back. I ran going back only with small histories. docs/upgrading.md does not mention it.
- `newsTooSoon` lets new orphans be read only every ten batches once the allowance is spent, which is 10 s on an idle chain. A large replay of orders may then outlive them.
- `OwesReceipts` bars a holder's jump. Far behind on a busy chain, it catches up more slowly, which matters if the quorum needs it.
- An archive that is added late during the roll has only marks with a gap, so validators that are still on 1d6938b0 hold nothing for it.
- Not tested: the export to PostgreSQL, kills of the Parquet export, old spans, the snapshot's wait for the Durable lane, and the hold on a filling disk.

`soak/` (MODE=9, mix or switch) and `lastcall/` are my replay rigs. They are no finds. `lastcall/` prints a table to read, and judges only exits.

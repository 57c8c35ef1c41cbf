# A witness that was left behind revives an old group

**Found by** a model that attacked [the lasting witness](../lasting-witness.md) on real processes, before any release had it.

**How it shows.** Stop all the anchor's members, back up their homes, set `witness`, and run on. Later restore those homes, with no reboot. The witnesses that were left in memory still matched, so the old group went on with no roll call. If no node reached it first, it signed a second entry at an old index.

**Cause.** We had reasoned that a change of place is like a move to another machine. That is safe for a validator, since the anchor's log disowns its old record. Nothing disowns a whole group.

**Fix.** A member notes its witness's place in `data/`, and erases the witness at the last place, and any in memory, before it writes under a new one. It does not start if that fails. It can't know of a place that its restored home does not name, so [the manual](../../docs/operating.md#reboots) leaves those cases to the operator.

**Test.** `TestAMemberLeavesNoWitnessBehind`.

**Since [votes end with the process](../votes-end-with-the-process.md),** no witness brings a vote back. `TestNoDiskBringsAVoteWithIt` took the place of that test.

# A made-up ID that had lost two letters paid again

**Found by** a tester, a model, who attacked the fix on real processes.

**How it showed.** It passed for a new order.

**Cause.** [The checksum](mistyped-made-up-id-pays-again.md) was asked only of tails within one letter of the right length.

**Fix.** `auto-` and a date, with any shorter tail of a made-up ID's letters, count as mistyped too.

**Cost.** A caller's own ID of that shape needs a date.

**Test.** `TestAMistypedMadeUpIDIsRefused`, and the shared cases.

# During an upgrade, a refused deposit is credited beside its replacement

**Found by** a model that tried to break the fixes on the real programs.

**How it showed.** An upgraded leader refused `wire-1`, and advised another ID. That was credited. A member of `babb51e` then led, and credited a late copy of `wire-1` too.

**Cause.** [The fix for late copies](refused-deposit-is-credited-later.md) advised a second ID, and an earlier release does not heed logged refusals.

**Fix.** The advice is now to keep the ID and change the date. Every release credits an ID once.

**Cost.** A leader of `babb51e` still has its own bug, and can credit the refused copy in place of the retry. So the changelog says to send no refused transfer back until all members are upgraded. A new version of the protocol would close that, but would shut out chains that are still on version 5.

[A later fix](refused-deposit-is-credited-past-a-summary.md) calls no refusal final until then.

**Test.** `TestALateCopyOfARefusedDepositIsRefusedToo` retries under the same ID. No test runs the two releases side by side for this.

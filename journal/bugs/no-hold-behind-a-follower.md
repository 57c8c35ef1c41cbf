# A rival passed while the orphans came through a follower

**Found by** a tester, a model.

**How it showed.** The only holder was below another follower. While every validator was reading the orphans, a payer's rival beat its `committed` payment. In the simulator, a holder behind a sentry fared the same.

**Cause.** The node in between offers only what it has read, which is two batches ahead of the chain. Whenever validators had taken those, nothing was on offer, and they held nothing back.

**Fix.** [The hold goes by facts](../hold-by-fact.md): it lasts while a certified orphan is unread, and one has come in the last 4 s.

**Cost.** A fallback whose last certified orphan never comes holds other payments for 4 s more.

**Tests.** `TestNoRivalPassesAHolderThatKeepsUp` failed before, "below a follower" and "behind a sentry".

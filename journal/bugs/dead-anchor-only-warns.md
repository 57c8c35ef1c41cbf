# A dead anchor raised only warnings for minutes

**Found by** a tester, a model that had not written the code, as a lead.

**How it showed.** On real processes, a node whose anchor had stopped warned only `anchor_unreachable` and `not_anchoring`. Neither is critical.

**Cause.** `anchor_silent` waited for the epoch's end, and no rule looked at the anchor's own scrape.

**Fix.** A node also warns `anchor_silent` once it can't reach the anchor and no peer brings a proof. `KestrelAnchorDown` fires when the anchor does not answer or does not sign for 30 s.

**Cost.** That alert also fires while a new chain waits for its launch, as `KestrelNoBlocks` does.

**Test.** The warnings' case "no anchor, early in an epoch", and `deploy/alerts_test.yml`.

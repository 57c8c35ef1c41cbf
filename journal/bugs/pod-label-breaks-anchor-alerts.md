# With a `pod` label, one stopped member fires `KestrelAnchorDown`

**Found by** a model that tested the real programs.

**How it showed.** The critical alert fired while blocks became final.

**Cause.** Three rules gathered the members without `instance` alone.

**Fix.** They leave out `pod` and `node` too. Gathering by job and namespace would hide one chain's dead anchor behind another's, where a label tells chains apart.

**Cost.** Any other label that differs between members must be added to the rules.

**Test.** A case in `deploy/alerts_test.yml`.

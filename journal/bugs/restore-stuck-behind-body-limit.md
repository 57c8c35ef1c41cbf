# Behind a limit on bodies, a restored anchor never signed again

**Found by** a tester, a model, on real processes.

**How it showed.** nginx answered 413 to every hand-back, and nodes repeated it unchanged.

**Cause.** A hand-back was always one body of up to 2,048 entries, with any summary.

**Fix.** A node starts at 32 KiB, doubles while requests are quick, and halves after a failure. A page that is larger goes in parts, which the anchor joins. That matters for a summary, which can't be halved and may have 23 MB. A summary is sent only when the anchor asks for it.

**Cost.** A few more round trips. Unfinished pages count against the same 256 MiB as before, for up to 35 s.

**Tests.** `TestTheLogGoesBackThroughAProxyThatLimitsBodies`, `TestASummaryComesInParts`.

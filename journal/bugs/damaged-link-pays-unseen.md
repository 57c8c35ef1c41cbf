# A link that had lost or gained a character was paid

**Found by** a tester, a model, on the real programs.

**How it showed.** A link with a full stop at its end paid another reference, and one that was cut short paid a share of 10 for 100. The seller never saw either, and the true link could no longer pay.

**Cause.** Nothing showed where a link should end, or that it was whole.

**Fix.** The chain's ID comes last, and its capital letters are a checksum of all the terms. A field of its own would have made every earlier wallet refuse every new link.

**Cost.** An earlier release's link needs `--as-read` to be paid.

**Tests.** `TestALinkIsReadStrictly` damages each character, and `TestLinksReadAsInGo` holds TypeScript to it.

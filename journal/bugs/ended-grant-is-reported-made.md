# A grant that has ended is reported made, or still standing

**Found by** a model that read the Go wallet. The tests then showed it in both libraries.

**How it showed.** No money moved wrongly, but a caller could count on a hold that was gone.

| Call | When | Library |
|---|---|---|
| `Amend`, `grant make` | A node lagged from before the grant was made. The wallet signed, found the order done at the next node, and took that for its own work. | Go |
| `amend` | A node repeated the proof on which the grant was first signed. The wallet signed the same transaction, which was final. | TypeScript |
| `SendProposal`, `wallet send` | Always, for the proposal of a grant that had since ended | Both |
| `Grant`, `Controller`, `Records`, and so `grant list`, `control` and the final figure of `balance` | A node lagged, and the anchor took over half a second to answer | Go |

**Cause.** An old proof holds as well as a new one. That is enough for a payment, whose record never changes, but a grant can end. Only `Amend` looked for the grant, and only if it had signed nothing. And Go took the anchor's silence to mean that any proof was recent.

**Fix.** The wallets' one loop signs an order that makes a grant only on a proof from the anchor's checkpoint. If it finds that order done, it checks that the grant stands. So success means that the grant stood at some moment of the call. In Go, whatever reads or makes a right waits for the anchor's signed terms, as TypeScript did. `Records` serves balances too, so while the anchor is silent it goes by the height that the witnesses agree on.

Checking the grant after every success was turned down. A merchant who captures at once would make a first `Amend` fail, and its caller would then place a second hold.

**Cost.** One more call to the anchor for each new grant. `Grant` and `Controller` give no answer while the anchor is down.

**Test.** `TestAnEndedGrantIsNeverReportedMade`, in `client` and in `clients/typescript/test`, and `TestRightsAreNotReadFromANodeThatLagsWhileTheAnchorIsSilent`. Each failed before the fix. The commands were not run against a lagging node: they add nothing to these calls.

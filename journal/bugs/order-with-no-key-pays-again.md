# An order whose key was missing paid at every repeat

**Found by** a tester, a model, on the real programs.

**How it showed.** A program built `{ key: invoice.id, … }` from a row with no `id`, and repeated the call as the manual says. It paid twice, in both libraries.

**Cause.** `Pay` made up an ID for an order with none, and kept it nowhere.

**Fix.** Both libraries refuse such an order. Go makes an ID only if `Wallet.Placing` is set to store it, as the command line does.

**Cost.** A program that left the key out must now give one from `NewID` or `newId`.

**Tests.** `TestABadOrderIsRefusedBeforeAnyCall`, and the story "an order with no key is refused" of `TestTheWalletsStories`.

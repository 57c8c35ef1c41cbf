# Checkouts, pulls and captures were not noted, and were looked up under the wrong ID

**Found by** a tester, a model, on the real programs.

**How it showed.** A checkout timed out and paid, and `cancel basket-51` said CANCELLED. `pending` omitted it. `show` called a final pull unpaid, a merchant could not cancel one, and both libraries said that a paid capture or withdrawal had other terms.

**Cause.** Only `pay` and `withdraw` kept a note or gave advice, and lookups knew only the account's own space and plain transfers.

**Fix.** One function, `payer.deliver`, notes, sends and reports for all five commands. A note has the order's space, grant, terms and shown name. With no note, `show` and `cancel` find the space from the grant, or look in each. Our first fix called a grant's name paid, and knew a merchant only by a grant that stood, which a tester's customer ended. Now the account's own order is shown only to a key that can sign such orders, or to no key. A wallet with a grant takes a capture for its order, and any but a payee's takes a withdrawal.

**Cost.** `show` and `cancel` of an ID with no note make up to three lookups.

**Tests.** `TestEveryPayingCommandIsNotedAndCanBeCancelled`, `TestAWithdrawalIsFoundByItsOwnOrder`, and those of [the faked pull](import-fakes-a-pull.md).

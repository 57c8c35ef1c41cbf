# One node could leave a payment out of a page

**Found by.** A model that reviewed the journal.

**How it showed.** Behind a proxy that hid one of three payments, `History`, `Deposits` and TypeScript's `history` gave the other two. `Subscribe` said nothing while its nodes were down.

**Cause.** Only `Subscribe` and statements joined two lists.

**Fix.** All pages share one reader. A witness is read up to the page's end. If it lists a payment beyond a page that is not full, another node gives the page. With no witness, the reader races three ways: asking again, the span's batches, and the account's totals. `Subscribe` logs what holds it up.

Marking a lone node's page as unchecked would cost nothing, but programs would go on past the missing payment. So that was not built.

**Cost.** Each page is asked for twice. A lone node's page needs the anchor. For an account with money from the genesis it downloads the whole span, which on a busy chain can outlast any timeout. `FromHeight` is now the second deepest node's, unless one has every block.

**Test.** `TestOneNodeCannotHideAPaymentFromAPage` in both clients, and `TestASubscriptionSaysThatItsNodesAreDown`, which failed first. Three tests on mocks had relied on one node's page, and now have a second. An address that is added during a page had been mended before.

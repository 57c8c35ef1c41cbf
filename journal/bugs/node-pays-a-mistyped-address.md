# A node paid an address whose checksum was wrong, and ignored unknown fields

**Found by** a tester, a model, that signed orders over plain HTTP.

**How it showed.** An order to a mixed-case address with its last digit changed was paid and final. A payment with `"asset": "EUR"` was paid in the chain's one unit.

**Cause.** The checksum was a matter for the wallets alone, and a node read an address as it reads a hash. One reader of payments served both posts and answers, and a reader of answers must pass over fields that it does not know.

**The whole kind.** Every call with an address in its path, and the stream of an account's events, answered for a mistyped address as for an empty account. A reference under a wrong name was read as 0, and the client was told only that its signature was bad.

**Fix.** Posts have a reader of their own, which refuses both and names the field. Every path and parameter reads an address with its checksum. The form that the node itself writes is all lower case and has only known fields, so its quick reader is unchanged.

**An option that lost.** A post could have let the fields of a batch's row pass, so that a row could be posted again as it came. But one of those is `fee`, which a client might well take for a bid.

**Tests.** `TestAPostIsRefusedUnlessAllOfItIsUnderstood`, and `TestEveryCallRefusesAnAddressWhoseChecksumIsWrong`, which goes through the table of routes and so covers any new one.

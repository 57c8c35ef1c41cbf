# A second reset let a rival past the fallback

**Found by** a tester, a model.

**How it showed.** A reset came while validators were reading a holder's orphans. A second later the waiting rival was in a block.

**Cause.** A reset emptied the fallback, and the fresh batch that ends a carry was neither held back nor compared with what is owed.

**Fix.** The hold and the guard now bind that batch, and the backlog outlives the reset. [The hold goes by facts](../hold-by-fact.md) tells why reading all again was not enough.

**Cost.** The batch that ends such a carry holds only owed payments.

**Tests.** `TestNoRivalPassesAHolderThatKeepsUp` failed before, with "a second reset". `TestNoRivalPassesARandomFallback` draws up to three more resets.

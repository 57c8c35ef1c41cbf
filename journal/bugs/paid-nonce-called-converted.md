# A paid nonce payment was refused as `key_converted`

**What went wrong.** A payment paid by its nonce, and its key then converted to orders. Posted again to a node whose history began later, it got `key_converted`. The manual promises `nonce_used` there, which is the code that tells a program that the payment may have paid. A program that had lost the first reply could have paid again by an order. The Go client also asks an archive only on `nonce_used`.

**How it was found.** The audit's probe posted such payments again, once its drills had nodes that start from a snapshot.

**Cause.** The door looked at the conversion before the nonce.

**Fix.** A used nonce comes first. A converted account no longer holds its count of nonces, so if it used any, a node without the history says `nonce_used` for all. `TestAPaidNonceIsStillUsedOnceItsKeyHasConverted` failed first.

# An expired conversion strands its revoked orders

**Found by** a tester, a model, by reading.

**How it shows.** A key's conversion and its first orders are revoked together. The holder returns after the conversion has expired, and before the orders do. They can't enter without a conversion, and a new one bars them.

The supplied wallets never get there, since they sign no order until the conversion is final. `docs/orders.md` now says that other wallets must wait too.

**An attempt that failed.** [A patch](../alternatives/conversions-wait-for-owed-orders.patch) has voters and proposers keep out a conversion that would bar an owed order. The open test then passes, but the order is no better off:

| The payer's new conversion is dated | The key converts | The order |
|---|---|---|
| Just before the order | At once | Pays, as it would without the patch |
| Now, as any wallet would date it | After 22 minutes | Expires |

The second row also hits the supplied wallets, when a key's first order is revoked and a nonce payment gets in before it. Today they convert at once, and renew the order. They must not date back there, since that nonce payment may have paid the same debt.

**Not built.** If an expired conversion could enter, a proof that it was `dropped` would be false. [The replay](../replay.md) could let any conversion of the key admit its certified orders. But a new conversion proves each earlier order `converted` for good, and a wallet that has that proof renews the order, which would then pay twice. Or the order could convert the key by itself, at the nonce that the revoked conversion names. The batch would have to carry that conversion as evidence, or a hostile old set could convert any key that had ever signed an order, and so end its nonce payments.

**Fix.** Every attempt above tried to rescue the order after the reset, when it is too late. Owners and proposers now keep a plain order of a key that has paid by nonce waiting until their final state shows the conversion. A reset can then revoke the order, but never the conversion under it.

**Cost.** A wallet that does not wait by itself waits for finality and up to one more block, once for each key. While the anchor is down, a key that has just converted can't pay by orders. Each plain order of a key that once paid by nonce costs a look-up in the final state, which was not measured.

**The voters' rule.** At first only honest proposers kept to that, since voters learn at different times what is final. From protocol 9 on, each node remembers the keys that it has seen converted above its final state. A voter gives no first vote to a batch with an order of one, until its own copy of the anchor's log covers the conversion. It waits rather than refuses, as it does for a deposit that the proposer read first. A draft skips an order whose key the same batch converted, and a proposer names no run with an early order, so a hostile owner can't fail honest turns by this.

A proof in the proposal was not built. The voter already gets the same entry from the anchor or a peer, and the proof would have had to say in which batch each key was converted.

**What is left.** A voter that started from a loan or a saved state after the conversion, and before it was final, does not know of it. Such voters and liars would have to be a quorum.

**Tests.** `TestAnOrderWaitsUntilItsKeysConversionIsFinal`, `TestNoRunBringsAnOrderInBeforeItsConversionIsFinal`, and `TestNoProposerLetsAnOrderInBeforeItsConversionIsFinal`, which fails without the rule.

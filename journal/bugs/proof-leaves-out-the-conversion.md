# A dated order skipped its comparison, and paid again

**Found by** the wallet's seeded model, before the wallet on orders was released.

**How it showed.** The book was one payment short for ever, even with an archive. Working out why gave a case in which a debt that a nonce payment had paid was paid again.

**Cause.** A table proof from some second on shows a conversion only if it was *signed* from that second on. A book whose horizon lay between the signing and the block never saw it. It then took an old dated order for one from after the conversion.

**Fix.** The conversion is counted beside the nonce payments, and not among the records. A book that goes by its horizon, and has not seen the conversion, compares.

**Test.** `TestAKeyThatPaidByNonceIsConvertedAndCompared`, "though the book last looked between the conversion's signing and its block".

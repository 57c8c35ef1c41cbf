# A cancel or a hold read as a payment

**Found by** a tester, a model, in Chromium on a real chain.

**How it showed.** The page called every transaction "FINAL Transaction. In effect". `wallet receipt` said "Paid and anchored" of a cancel, and exited with 0. A transaction that a cancel had beaten was blamed on another payment. The page showed no holds, and showed a reference's text as hex.

**Cause.** Both looked only at the lead's receipt, which says that the transaction entered and nothing more.

**Fix.** The words of a proposal moved to `internal/payments/wording`, and the receipt and the page take theirs from it. The node decodes for the page, and looks in the final state for why an order ended. The API's reason stays `replaced`, which programs rely on.

**Cost.** In `wallet receipt` and `wallet history`, `paid` is false for what pays nobody, and `wallet receipt --wait` then fails.

**Tests.** `TestThePageAndAReceiptSayWhatATransactionDid`.

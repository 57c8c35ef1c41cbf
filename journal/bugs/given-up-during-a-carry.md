# A payment that was about to be carried was called given up

**Found by** one run of the audit, on real processes, which a model ran.

**How it showed.** A node took a payment half a second before a reset, and a second after it said `given_up`, with an almost empty queue. Under a second later, the carry committed it.

**Cause,** as we read the record. Its ledger had executed the old fork's last block, so the pool let the payment go. The reset came before the node announced that block, so the receipt stayed `pending`, and a pending payment that the pool lacks was taken to be given up.

**Fix.** A receipt has no reason until the carry has ended. Waits then ask again, so one for a payment that was really lost ends with `given_up`. Before, it ran to its timeout.

**What we did not do.** Putting such payments back in the pool could revive one that a void had cancelled.

**Test.** `TestAPaymentThatACarryMayBringBackIsNotYetGivenUp`.

# A proposer could have a dated order approved and paid again

**Found by** a tester, a model, on the real programs.

**How it showed.** The proposer moved `since` past the first payment, and said that the file had expired. The board signed again, and it paid again.

**Cause.** The table refuses a dated order only for a record at or after its `since`, and in a proposal nobody had checked that.

**Fix.** `Approve` refuses a payer's signature if `since` is after the date, until `CheckProposal` has proved the order unpaid. A wallet that needs others' keys signs a fresh order from its date, and `--unsigned` with no ID makes a lasting order. Refusing only in `wallet sign` would have left the manual's library approvers open, and refusing in `ReadProposal` would have stopped sponsors.

**Cost.** A dated order that is over 10 minutes old needs approvers with a network. A remote key that is no sponsor must call `CheckProposal`.

**Tests.** `TestAProposerCanNotHaveADatedOrderApprovedAgain` and `TestAMerchantBelievesNothingThatOnlyItsCustomerWrote`.

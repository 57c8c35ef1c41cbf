# Two books signed the very same payment, and both reported it

**Found by** an earlier hunt through the wallets, and shown on real processes by a tester. Both were models.

**How it showed.** Two devices with one key ran equal payrolls of 4,000 rows at once. Each called all its rows final, and the chain had 7,996 payments, or 7,988 in a second run.

**Cause.** Only the expiry could differ between equal orders with one nonce, and it was drawn from 600 seconds.

**Fix.** Bits 32 to 52 of `expires` are a salt, which both clients take from [a hash of the order's key](skipped-payment-holds-no-other.md). No payment that ever committed had them set, so IDs, the 160 bytes and stored data are as they were. Whatever compares an expiry with a time reads it through `Payment.Expiry`, or `expiryOf` in TypeScript. One pair in 1.3 billion still collides at the default expiry.

**Cost.** A rule of validity is wider, so nodes must be upgraded before wallets. A salted payment takes about six bytes more in a run, by arithmetic. An expiry given in milliseconds now reads as a salted one, and so is dropped as expired, or refused as too far with a message that names the salt.

**Tests.** `TestWalletsWithSeparateRecordsSignDifferentPayments`, and the salted cases of the ledger's rules. The ledger's model, the simulator's wallets, the audit's payers and the TypeScript proofs all use salted payments now.

**Since the rewrite for orders,** its tests are gone. It can't happen. Two runs of one payroll are now one debt, and payrolls of other names sign other payments. See `TestAPayrollPaysEachRowOnce`.

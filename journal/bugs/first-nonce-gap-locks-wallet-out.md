# A gap at nonce 0 still locked the wallets out

**Found by** a tester, a model.

**How it showed.** As in [the earlier bug](blocked-payment-locks-wallet-out.md), but the expired payment was the key's first. `wallet pay` timed out.

**Cause.** That fix knew only conversions. A key at nonce 0 converts with its first order.

**Fix.** Nodes name the gap for any payment that would convert a key. Both wallets act on that for an order and for a payroll's seal. The script still failed in one of three runs: every node then held the order, so none refused it as `needs_conversion` once the gap was closed. A pending order now has that reason, and both wallets convert on it.

**Cost.** A payroll that closes such a gap must be run again, since its key has then paid by nonce.

**Tests.** `TestAFirstOrderNamesAGapAtNonce0`, and new cases of `TestAWalletClosesTheGapBeforeARevokedPayment` and of its TypeScript twin.

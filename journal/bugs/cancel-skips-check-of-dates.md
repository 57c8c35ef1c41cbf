# A cancel with another date says nothing of the ID's payment

**Found by** a tester, a model, on real processes.

**How it showed.** An ID was final. A device with no book cancelled it with the date left out, or added, and was told `CANCELLED`.

**Cause.** The void truly ends that other order, and only payments run the check of dates.

**Fix.** Both wallets run the check after the void has won. It can't come first, since a cancel is a race, and it can't refuse, since an order that was refused as an alias and is `sent` needs this very cancel. So the order ends, and the call fails with `ErrPaidOtherwise` or `PaidOtherwise`, which names the payment's date. The command counts the ID as paid, and exits 1. A cancel in Go may have no payee or amount, and then looks through the payer's last 256 orders in place of the last 10 like ones.

**Limit.** It finds only the aliases that a payment's check finds.

**Tests.** `TestACancelSaysThatItsIDHasPaidWithAnotherDate`, a story in `model/spelling.ts`, and the script `stubs/cancel-skips-check-of-dates`.

# A cancel with another date says nothing of the ID's payment

**Found by** a tester, a model, on real processes.

**How it showed.** An ID was final. A device with no book cancelled it with the date left out, or added, and was told `CANCELLED`.

**Cause.** The void truly ends that other order, and only payments run the check of dates.

**Open.** No fix was built, for lack of time. The check can't simply refuse, since a refused order that is `sent` needs this very cancel. The outcome would need to name the alias's payment, in both wallets and the command.

**Test.** The script `stubs/cancel-skips-check-of-dates`.

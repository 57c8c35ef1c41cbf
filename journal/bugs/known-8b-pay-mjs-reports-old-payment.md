# `pay.mjs` reported last month's payment

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** After Ctrl-C at `committed`, the equal command for the next debt printed `final` for the old payment, and exited 0.

**Cause.** It knew a payment by its terms, which do not tell a repeat from a new debt.

**Fix.** `--id` names the debt, and its file stays, with the receipt. That also ends a second payment after a kill between deleting the file and exiting. With no ID, a file that was left behind is refused, with the ID that goes on with it.

**Cost.** A loop that repeats the script must give an ID.

**Test.** `TestPayFromJavaScript`, in `paysAnIDOnce` and `takesNoOldPaymentForANewDebt`.

Finishing the old payment and then exiting 1 was the first idea. The manual said to repeat after every failure, so a loop would then have paid twice.

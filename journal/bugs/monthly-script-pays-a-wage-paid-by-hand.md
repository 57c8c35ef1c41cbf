# A monthly script paid a wage that had been paid by hand

**Found by** a tester, a model, who ran an old repro against the wallet on orders. The wallet on nonces had been mended for it.

**How it showed.** A script ran one sheet each month with `--repeated pay`. A clerk paid one February wage early, as a single order. February's run exited 0, and paid that wage again.

**Cause.** The move to orders deleted the tokens that accepted a preview, and let `--repeated pay` answer for like single orders too. A script gives that answer before it has seen the question.

**Fix.** A like single order that no payroll's row has followed is a doubt of its own. Its answer, `--besides ID`, names the order, so no script can give it in advance. Once a payroll has had the row again, the order is doubted no more.

**Test.** A story among the payroll's doubts in `client/payroll_test.go`, and `TestAWalletDoesOnlyWhatItIsAsked`.

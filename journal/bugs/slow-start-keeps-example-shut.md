# A busy device kept the example wallet shut, or its balance unread

**Found by** `TestTheExample`, which failed now and then on a busy machine.

**How it showed.** Two stories never saw a balance in two minutes, though the others had ended. Under overload, the page said "signal timed out" for over 30 s.

**Cause.** Two causes give that, and the log does not say which it was. `Client.check` took one silence of 3 s for a node that is down, so the page stayed at its settings. And the page gave each reading of the balance 5 s, so one that took longer never ended. The first guess was the shared question about the key of the anchor, but that is bounded.

**Fix.** `check` asks up to three times after a silence. Once the page shows the trouble, a reading gets the default minute. A story that fails now prints the page.

**Cost.** `check` takes three patiences to name a frozen node.

**Test.** "a node that is slow at first" in `TestTheExample`.

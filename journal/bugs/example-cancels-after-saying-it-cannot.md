# The example wallet cancelled an order after saying that it could not

**Found by** a developer, when `TestTheExampleKeepsToItsNames` failed once on an overloaded machine.

**How it showed.** A wallet with no account said that it can't cancel. When its first funds came, the cancel went through.

**Cause.** Reading gave two ways, and the log does not say which it was. The buttons woke a second after a click, even if the row was still the one from before it. And a refresh could start a refused cancel again before the list had dropped that wish.

**Fix.** The buttons rest until the row has been drawn anew, and a call counts as running until its wish is withdrawn.

**Test.** That test. The failure was not reproduced.

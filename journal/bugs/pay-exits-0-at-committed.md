# `wallet pay` exited 0 for a payment that a reset could undo

**Found by** a reviewer of the journal, a model.

**How it showed.** By reading. A script that went by the exit code took `committed` for paid.

**Cause.** That was the default of `--wait` for a single order.

**Fix.** The default is `final`, as for payrolls and withdrawals.

**Cost.** The command waits for the anchor, unless it is given `--wait committed`.

**Test.** `TestWalletAndStatusThroughAReset`, while proofs are held.

The new default first made the repeat of a command that could print nothing stop and ask, since its order was closed by then. That command now says so in its marker.

# A deposit that was refused for good is credited by its own first copy

**Found by** a model that tested the real programs.

**How it showed.** A worker's link stalled, so it repeated 40 deposits at another member, and got `escrow_closed`. The escrow opened, the link delivered, and all 40 were credited.

**Cause.** A refusal left no trace, so a late copy was judged anew. The same held for a date too far ahead, and for a full supply.

**Fix.** Each such refusal is an entry of the log, and is told once a quorum has saved it. It binds that ID with those very terms, so a corrected deposit may keep its ID. While the change that opens the escrow is due, the answer is `not_ready`.

**The option that lost.** Calling `escrow_closed` temporary would leave an operator no moment at which it is safe to send the money back.

**Cost.** A refusal waits for a quorum. A transfer that met a closed escrow must be sent again with another date. The entry is a fact that is not binding, so an earlier release passes it on, but does not heed it while it leads. A gap in the log loses the refusals in it.

**Test.** `TestALateCopyOfARefusedDepositIsRefusedToo`.

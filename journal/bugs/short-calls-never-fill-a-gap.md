# Short calls never filled a gap that one of them had left

**Found by** `TestACutOffNodeAndARestart`, which failed now and then on starved cores.

**How it showed.** A call of 1 s ended between signing and posting. For the next 90 s, the node said that each later payment waited for that nonce.

**Cause.** Both wallets looked for what was in a payment's way only after a node's turn of 3 s, which no such call outlived.

**Fix.** The wait outlasts its call. Once a wallet's calls have been held up for 3 s, the next one clears the way right after its post.

**Cost.** After a call that timed out, one later call may read the account once more.

**What it leaves.** The wait is kept in memory, so commands with a `--timeout` under 3 s still fill no gap, and one longer command does. TypeScript voids a payment that was signed and never sent only when one order has waited 10 s behind it.

**Test.** `TestShortCallsFillAGapThatOneOfThemLeft` and its twin in `TestTheBookOfOrders`, both seen to fail first.

| Copies of the unchanged browser test on one core | Failed before | Failed after |
|---|---|---|
| Four | 8 of 36 | 0 of 20 |
| Five | 15 of 25 | 5 of 6 |

The machine's other load varied, and copies fail together. With five, most calls end before they can post, while the test needs one second to hold a signature, a post, a block and a proof. A first fix, which read the account before it cleared the way, failed 8 of 20 there. Keeping IndexedDB open as well filled the gaps, and still failed 5 of 10.

So that test's last step now repeats one order that has committed, where each try had made a new one. It passed 15 of 15 with five copies.

`TestOpenCommandsThatAreTooShortNeverGetThrough` runs what is left, with two more cases of that kind from a tester: a frozen first node, and voids that outlast the call. Keeping such progress in the book has not been tried.

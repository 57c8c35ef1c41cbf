# Less under the pool's lock

## The problem

[One node of 8 cores took about 330,000 posts a second](400000-posts.md), against a target of 400,000. The pool's lock was held for about 2.3 µs a payment, of the 2.5 µs that the target allows. A full pool could take 3.8 GB. One run with four validators had not ended after 60 s, for no known reason.

## The result

**The door is about a third faster, and reaches the target only in the machine's better minutes.**

These are thousands of payments a second, from `bench/blast/run` on 8 cores with 4 million wallets. A lone validator was offered 500,000 for 11 s, with no reset, so none is a held rate. Nonces and orders ran at the same time, on different cores of an otherwise idle virtual machine. It lacked IFMA, so both builds were patched to check a quarter of the signatures, as before. Old and new ran in turn, and every run that ended had its 2,000 sampled accounts right.

| | Before | After |
|---|--:|--:|
| Orders | cut off at 55 s, 255, 323 | **324, 327, 458** |
| Nonces | 223, 244, 333 | **308, 325, 429** |
| Orders, in an earlier series, without the last change below | 280, 290, 319 | 350, 410, 435 |
| Nonces, in that series | 288, 296, 315 | 315, 360, 404 |
| Orders at one of four validators, offered 400,000, in that series | 220, 322, 338 | 313, 362, 390 |
| The same, offered 600,000 | not run | 274, 387, 401 |

In both series each pair of runs was faster than the pair before, so compare the figures by their places. A lone node used 107 to 148 core-seconds for a run of orders, against 149 to 187. Its peak memory was 2.7 to 3.3 GB against 3.0 to 3.5, and with nonces it did not fall.

## What was built

| Change | Why |
|---|---|
| A payment is hashed before the lock, and looked up once. Entries and senders keep their hashes. | An order was hashed seven times on its way in. |
| An order remembers the head at which it could enter. A cut reads the ledger only for the others, and mostly outside the lock. | That read was a sixth of the lock's time. |
| A payer no longer carries the fields of nonce payments, and an entry is packed. | An order and its payer take 576 bytes. There is less to warm and to collect. |
| Long lists are kept in pieces. Hand-overs are encoded, and a backlog of them sorted, outside the lock. | Each could hold the lock for a whole backlog. |
| Warming prefetches lines for writing. | A line that was only read must still be taken from other cores at its first write. |
| A nonce is found by subtraction, and a sender's lists are warmed before the lock. | With nonces, waiting for the lock still took over a quarter of the node. |

Three profiles on a shared machine with IFMA, offered 200,000 orders a second, give the lock's time for one. It was about 1.9 µs before, 1.25 after the first four changes, and 1.1 with the prefetches. Each is a single run. With the last change, the gain for nonces went from 9 to 28% to 29 to 38%. Nine traces of the simulator, with orders, followers and overload, were the same line for line before and after the first five changes.

`BenchmarkABusyDoor` gives the pool's whole cost on that shared machine. For an order it fell from 3.4 and 3.1 µs to 2.3 and 2.4. For a nonce payment, before the prefetches, it went only from 2.8 to 2.7 and 2.6. A member of a large set pays that for its own share of payments alone, so [its cost for a payment](the-ledger-lane.md) can hardly have changed, and was not measured again.

## Memory

An owner's room was twice the clients', so a pool could hold 4.7 million payments. It now grows only by the node's own clients' payments, and a pool holds 2.1 million at most. By arithmetic that is 1.6 GB with the tables, and 0.6 GB for a pool whose room has not grown. History's pending payments and the collector's room come on top.

## The run that did not end

It left no output, so its cause can't be proved. It was probably only slow.

- `blast` printed nothing for up to three minutes, and its script deleted the logs. It now reports its progress, fails if no post commits for 15 s, and then shows the logs.
- One run of the old build above passed its limit of 55 s with no such stall, in the machine's slowest minute. In the earlier series its slowest run with four validators needed 30 s for 18 s of posts.
- None of the nine runs with four validators stalled. In the three that were offered 600,000, the door's height was sampled, and rose about once a second throughout.
- Four validators on four cores in all were offered 400,000 twice, with the old build. Both runs ended with the right accounts, after 83 and 107 s. In the second, three of them shared one core, and a block took up to 9 s.

## Not built

Sharding by sender would need a second form of the room, the rations and the order of age. With orders, waiting for locks now takes about an eighth of the node, and the node seven of its eight cores, so sharding could give little more there. The next costs are the collector, and the three readings of an order's standing at the door.

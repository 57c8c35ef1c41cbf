# A rival entered past all that was reserved

**Found by** the model that [added reservations](rival-takes-a-waiting-payments-nonce.md), which left it open. A tester, another model, pointed to the second case.

**How it showed.** A holder returned without one orphan, and with over two full batches beyond it. For about 12 s, a rival could take the nonce of a later payment. Orders had the same hole: in the simulator a void beat a revoked order, and a stop a revoked row.

A rival could also enter with no hole, if reading the expired or included payments ahead of an open one took over 4 s.

**Cause.** Unread payments are guarded only by holding all others back, and only a payment that was fed bought time for that. So the hold ended after 4 s, though the holder kept up.

**Fix.** Everything that is read now buys time.

- A reserved payment buys its 50 µs in advance, and repays that when it is fed. The reserve is what 20 s cost, 400,000 payments. So a backlog either fits, or has paid for the hole's 16 s, with 4 s to spare.
- Once 16 s of the advance are used, the reserved batches pass their holes. A liar could otherwise outlast the advance by dripping the hole.
- A settled payment buys time only from the capped credit, since a hostile old set can copy any number from the chain.

**What lost,** on paper.

| Design | Why not |
|---|---|
| A bit or a nonce for each payer | It can't tell a rival from the payment itself. A hostile old set could put honest payers' new payments beyond a hole, and hold those payers up. The unread batches would also be fetched twice. |
| A filter of fixed size | A hostile old set fills it with its own keys, and it then stops everyone, so it needs the hold's budget anyway. |
| Hold back whenever two batches are reserved | With small batches, a few payments would buy 16 s. |
| Pass the hole as soon as the reserve is full | One liar could then make payments fail ahead of their money, while an honest holder was sending it. |

**Cost.** Behind a hole, a backlog of over 400,000 now stops other payments for 16 s, not 4. A liar that offers the hole holds them for as long as the reserve pays. An honest holder that fills the hole at well under 20,000 payments a second can be passed, once 320,000 are reserved.

The pool listed all its reservations anew for each batch and each block, which was too slow at this size. It now adds to the list, and rebuilds it when half have left. `BenchmarkReserve` has 399,000 payments from as many payers, and ran on a shared machine.

| | Before, one run | After, three runs |
|---|---|---|
| Reserving them, 3,000 at a time | 32.9 s | 0.56 to 0.61 s, and 342 MB allocated |
| Each block meanwhile | 726 ms | 25 to 27 ms |

**Seen on the way.** A fed payment buys time, and is kept, even if it can never enter. That was so before, and is `TestOpenPaymentsThatCanNeverEnterAreReadWithoutLimit`.

**Tests.** In `TestNoRivalPassesManyBatchesBeyondAHole` and `TestNoRivalPassesMoreThanCanBeReserved`, which has 440,000 payments, the rival, the void and the stop all won before. `TestNoRivalEntersWhileSettledPaymentsAreRead` failed too. `TestNoRivalEntersPastAllThatIsReserved` replaces the open test, and adds the liars. `TestOnlySoMuchIsReadAheadOfAHole` has the new limit.

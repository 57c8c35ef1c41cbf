# The anchor's rules

These were settled by argument and by tests. Only the cost of a set was measured.

## One signature for a run of entries

Every node reads every entry, and a flood is 5,000 of them: at 30 to 36 µs a check, about 0.16 s on the deciding loop. So each entry's link covers the signature of the one before, and a reader checks only the last. Each entry is still signed, because a run can end anywhere.

## An outage ends one epoch

Epochs on a fixed grid would let everyone compute deadlines from genesis. But an anchor that came back after two epochs would find every pending registration overdue, though nobody could have proved it. So an epoch ends one full length after it really began. The price is that boundaries drift, and that a published deadline is only a lower bound.

A registration that was due in the interrupted epoch still causes a reset. A period of grace after a restart would avoid that. It was left out: such a registration had usually been waiting for a while before the outage, and a reset is safe. [It came later](bugs/outage-forces-a-reset.md).

## A set is rebuilt, not updated

Sync, proofs and forks ask for the set at old cursors as well as new ones. A sorted ranking moved forward and back would be cheaper for one step, but it is shared state that changes. Instead each registration records which earlier one it replaces, and the set is rebuilt from that unchanging list: 2.0 to 2.2 ms for 5,150 stakes, and 7 to 14 ns from a cache of 16. This is also what lets a proof be checked on a shallow copy of the log, with no lock. The cost grows with all registrations ever posted, so millions of them would need the other design.

## A repeated registration is refused

Answering a repeat with its first reply would make retries simpler. But a replayed "join" after a "leave" would then be told that it succeeded. The refusal names the key's next nonce, which tells a retrying client what it needs.

## A wrong guess: an empty registration is not a forged one

A test posted `{}` and expected "bad signature". The signature passed. The zero key is a point of small order, and under ZIP-215 the zero signature is then valid for every message. So `{"stake": 100}`, from an operator who forgot the other fields, would have added a validator whose votes anyone could sign. The anchor now refuses all 14 encodings of such keys. The verifier was left alone, since ZIP-215 is what keeps single and batch checks in agreement.

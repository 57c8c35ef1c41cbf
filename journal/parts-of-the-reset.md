# The parts of the reset

`reset.Machine` had over 130 methods, and its files all called each other. A test of one wait needed the whole of it.

| Option | Why it lost or won |
|---|---|
| Several types in one package | Nothing would keep the cycle from growing back. |
| **Five packages: `view`, `orphan`, `reports`, `carry` and `fallback`** | The compiler holds the direction. The largest type has 22 methods, and the machine that joins them 9. |

The cycle had two causes. Keeping a certificate set flags in every other part, and reading a report asked every other part whether it wanted one. Both now happen in the joining machine.

To show that nothing else changed, the simulator's full traces were hashed before and after, for 227 directed runs of carries and fallbacks and 120 random ones. All were the same.

A peer's message got a type for each subject at the same time, so that a handler sees only its own fields. `wire.Message` stays as the encoded form, and senders still fill it. Replacing it would have changed hundreds of filters in the tests.

# Half a million blocked payments slowed every block

**Found by** a tester, a model.

**How it showed.** With 480,000 revoked payments behind expired nonces, an idle chain made about 10 blocks in 33 s, for 32 s of each validator's CPU.

**Cause.** The pool lined all of them up again after each block.

**Fix.** From 32,768 payments on, a line with nothing ready rests for 40 µs a payment. That alone failed the script on four crowded cores, with 28 blocks in 60 s. So if the payments wait only for nonces, the pool then just looks those up, and rests on. The script then showed 31 blocks in 32 s, for 2.5 s of CPU. Each figure is one run.

**Cost.** A closed gap is noticed up to 21 s late. While any of so many payments waits for money, expires or is shelved, the whole work still comes once in each rest.

**Test.** `TestManyBlockedPaymentsAreNotLinedUpForEveryBlock` failed before.

# A deposit took an opening fee that the fee account had spent

**Found by** a tester, a model, on real processes.

**How it showed.** A payment opened an account, for an opening fee that the fee account then spent. After a reset a deposit opened that account first, for nothing. So the fee account's committed payment was `dropped`.

**Cause.** The new fork can charge owed payments less than the old one did, also if it has lowered the fee. No sequence brings those fees back.

**Fix.** The fee account goes on earning. So its revoked payment that had paid is withheld while it is not covered, until 30 s before it expires.

**Cost.** The fee account's later payments wait too, as do those that need its money.

**Later.** In [the replay](../replay.md) the payment pays its opening fee again, so nothing is left.

**Test.** `TestWhatComesOfARevokedPayment`.

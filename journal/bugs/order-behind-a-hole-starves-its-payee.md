# An order behind a hole starved its payee

**Found by** a tester, a model.

**How it showed.** A revoked order waited for a missing orphan until its own last call. Its payee's revoked payment needed that money and expired sooner, so it failed, though both had paid and the hole held nothing of theirs.

**Cause.** A last call let only the same sender's earlier entries pass a hole.

**Fix.** If an entry at its last call still can't end as it did, the call goes back to every earlier entry that would pay its account, and on to their funders. Other orders wait as before. It is part of protocol 9, since each voter makes the batch.

**Cost.** Such a funder may pass an earlier order of its own sender's in the hole, as it would at its own last call.

**Test.** The case "an order passes the hole once a payment that needs its money is about to expire" of `TestWhatComesOfARevokedPayment` failed before.

# `register --stake 0` halted the chain when a key waited outside a full set

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** One of five was down, and a sixth key waited for a seat with its node stopped. Another validator left, with no warning. The waiting key took the seat, and 300 of 499 was no quorum.

**Cause.** `register` built the next set from the seated members alone, and counted any key outside the present set as voting. It had a test of its own for who votes, and `remove` had none.

**Fix.** `/v1/validators` lists the coming set and the first key outside it, each judged by the test that the replica holds registrations back with. `register` and `remove --node` go by that. The anchor knows no node's API, so `remove` must be given one; without it the replica still holds the removal back until its last half epoch.

**Cost.** A refusal that a joiner's first start could end takes up to 5 s.

**Test.** `TestALeaveCountsTheKeyThatWouldTakeTheSeat`, `TestARemovalIsCheckedAgainstThoseWhoCanVote`.

# Links stay dead after a cut heals

**Found by** a tester, a model, on real processes.

**How it shows.** A follower was cut off for 14.5 s. The leader died 3 s after the cut had healed, and finality paused for 9 s.

**Cause.** As in [the survivor's case](survivor-left-out-loses-registration.md), links waited for the kernel to resend.

**Fix.** Links follow their echo, as described there.

**Cost.** None of its own.

**Test.** `TestLinksThatFallSilentAreReplaced`.

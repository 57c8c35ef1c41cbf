# A rule of protocol 8 stopped older builds before the switch

**Found by** a tester, a model, on the real programs.

**How it showed.** With protocol 8 approved but 70 minutes away, enacting `close_after` stopped every process of `3a79a525` at once.

**Cause.** The anchor took the rule once its protocol was enacted, and an old build stops at the enactment of any rule that it does not know.

**Fix.** None in the code. This build runs only beside `1d6938b0`, which knows every rule, since protocol 9 adds none. "Writing a release that can roll" now has the rule for the next one.

**Test.** None, since no pair of supported builds can show it.

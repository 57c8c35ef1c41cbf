# A member of the release before vouched for a fast clock

**Found by** a tester, a model, on the real programs.

**How it showed.** Two of three members were upgraded. One of those had a clock two hours fast, came to lead, and let claims take the hour's cap again.

**Cause.** A member of `babb51e` tells no date, and [the rule](../most-clocks.md) counted it as agreeing with any.

**Fix.** It counts only while no member disputes the date.

**Cost.** Money waits while the only two upgraded members disagree. While just one member in touch is upgraded, there is no second date to compare, so the group trusts its leader as that release always did. Refusing then would stop deposits in every upgrade.

**Test.** `TestAMemberWithNoDateVouchesForNoClock`. [A later fix](only-upgraded-member-has-fast-clock.md) ended both costs.

# The group keeps a gap that one member could fill

**Found by** a tester, a model, on real processes.

**How it shows.** Two members lost their disks, and the third started 15 s late. The two went on from a summary, and answered `gone` for good.

**Cause.** Only nodes filled gaps, and only the leader's newest. Look-ups of registrations never read refilled entries.

**Fix.** A member with a gap asks the others in turn for its end, every 2 s, and checks each entry by the hash in the next. It remembers every gap, and look-ups read what was refilled. Hellos carry the gap, and `group status --check` fails while the members' gaps differ.

**Cost.** One small request every 2 s while a gap lasts. A member that once skipped still has keys with no stake go on from a higher nonce.

**Test.** `TestAGapIsFilledOnceAMemberWithTheEntriesComes`.

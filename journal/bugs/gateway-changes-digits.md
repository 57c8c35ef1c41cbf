# A gateway that changed digits misled the operator's commands

**Found by** a reviewer, a model, in [an earlier entry](garbled-answer-passes-for-a-restore.md).

**How it showed.** Behind a proxy that changed one digit, the anchor's client reported a stake of 7 for a key with none, and `kestrel status` showed fork 7.

**Cause.** Those answers are unsigned, and had no checksum.

**Fix.** The commands ask for a digest of each answer, in a header, and refuse an answer that does not match. Spaces and the order of fields don't count.

**Not chosen.** Signing each answer. Most of these commands are given only a URL, so they have no key to check by. A dishonest gateway can forge or drop the header, but it holds the operator's token too, so TLS is the only guard there.

**Cost.** A gateway that rewrites answers on purpose must drop the header. Refusals and the answers of `babb51e` have no digest.

**Tests.** `TestAnAnswerWithChangedDigitsIsRefusedAndAReindentedOneIsNot` and `TestANodesAnswerWithChangedDigitsIsRefused`.

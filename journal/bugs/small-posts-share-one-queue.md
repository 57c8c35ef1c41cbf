# One address's small posts held up everyone's single payments

**Found by** a tester, a model.

**How it showed.** Under a flood of posts with seven forged payments each, another address's posts took 1.5 to 1.8 s at the median, and one got 429.

**Cause.** Small posts join parties, to share a check of signatures. All parties queued for the workers as one source, first come, first served.

**Fix.** A post joins in a turn of its own source's, and the post that fills a party submits it in that turn. A party that does not fill stays open until it has a worker, so at most one ever waits under the shared name.

We did not have a party wait under its first post's name: a wallet that joined it would then wait behind all of that source's calls.

**Cost.** See [the storm of small posts](small-post-storm.md).

**Test.** `TestAFloodOfSmallPostsDelaysAnotherSourceByAFewParties`.

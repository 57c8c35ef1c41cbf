# A storm of 3 KB posts starved voting

**Found by** a tester, a model, from one address with no account.

**How it showed.** 5,000 connections posted arrays of 1,000 empty objects. The chain made 21 to 24 blocks in 30 s, and status took up to 4.9 s. A lead from the same tester had 15,000 such connections take a node from 0.5 to 1.6 GB.

**Cause.** A body of up to 4 KiB was parsed without a worker, and every answer was encoded without one. Each of those posts is a thousand decodings and a thousand errors, all held until the answer had gone.

**Fix.** A post is parsed, submitted and encoded in one turn at the workers, whatever its size. So it exists in parsed form only during that turn. One that goes on to wait for its sender's account is charged for that form. A body gets 1 KiB on its header's word, not 16, and a request with over 100 header fields is refused before it can wait.

**Result.** The chain made 30 blocks in 30 s, and status took 2 ms at the median. With 15,000 connections to one node, its memory peaked at 0.83 GB, against 1.28 GB before the fix.

**Cost.** A single payment takes one more turn at the workers.

**Left.** [Headers that never end](endless-headers.md), which were mended later.

**Tests.** `TestNoBodyIsParsedWithoutAWorker`, `TestAPostThatWaitsForItsSenderIsChargedForWhatItHolds` and `TestARequestWithVeryManyHeadersIsNotHeld`.

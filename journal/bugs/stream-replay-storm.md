# Resumed event streams starved voting

**Found by** a tester, a model, from one address with no account.

**How it showed.** 1,000 clients kept resuming a stream from 3,000 blocks back. A chain that makes over 1,940 blocks in 20 s made about 150, and status took up to 4.1 s.

**Cause.** Only a stream with an account took a worker, and none took one to encode. The rate counted a replay of thousands of events as one call.

**Fix.** Every chunk of every stream is read and encoded in a turn at the workers for events.

**Cost.** A turn for each chunk.

**Test.** `TestNoEventIsReplayedWithoutAWorker`.

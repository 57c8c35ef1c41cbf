# A slow holder is silence to validators that have no link to it

**Found by** a tester, a model, on real processes, as it tried [the fix for a slow holder](slow-holder-frees-failed-payment.md). The same happened before that fix.

**How it shows.** The holder reaches one validator of four, at 22 kB/s. A small orphan comes first, and is passed on. After 16 s the other three feed it ahead of its parent, and its rent fails ahead of the wage.

**Cause.** A node sees only the bytes that come to it. The validator that downloads offers only what it has read.

There were two ways:

- A report could say that an orphan is arriving. That is a new field, for protocol 7. Liars could say so too, so it needs the same limit by size, and peers must pass it on without keeping it alive among themselves.
- Every hole could get as long as its size takes at 12 kB/s, whether or not bytes come. That needs no message. But a true hole would then hold the payments beyond it for up to five minutes, where it now costs 16 s.

**Fix.** [The replay](../replay.md) takes the second way, but only for the entries that need it. One that lacks money waits five minutes for a hole, while nonce payments that can end as they did go on.

**Tests.** `TestWhatComesOfARevokedPayment`, and the script `sums/slow-holder-is-silence-to-others`.

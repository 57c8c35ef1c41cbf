# A slow holder is silence to validators that have no link to it

**Found by** a tester, a model, on real processes, as it tried [the fix for a slow holder](slow-holder-frees-failed-payment.md). **Open.** The same happened before that fix.

**How it shows.** The holder reaches one validator of four, at 22 kB/s. A small orphan comes first, and is passed on. After 16 s the other three feed it ahead of its parent, and its rent fails ahead of the wage.

**Cause.** A node sees only the bytes that come to it. The validator that downloads offers only what it has read.

**No fix was tried,** since it was found too late to test one. There are two ways:

- A report could say that an orphan is arriving. That is a new field, for protocol 7. Liars could say so too, so it needs the same limit by size, and peers must pass it on without keeping it alive among themselves.
- Every hole could get as long as its size takes at 12 kB/s, whether or not bytes come. That needs no message. But a true hole would then hold the payments beyond it for up to five minutes, where it now costs 16 s.

**Test.** The script `sums/slow-holder-is-silence-to-others`, which `TestOpenScripts` expects to fail.

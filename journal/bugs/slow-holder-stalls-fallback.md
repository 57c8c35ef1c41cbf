# A seated holder on a very slow link stalls the fallback

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** On 4 Mbit/s, rounds failed and no owed payment came back for 28 to 70 s, in 4 runs of 4. With no seat, all were back in 50 s.

**Cause.** Not known. The holder fills its own link. It is what is left after [holders-proposals-starve-the-fallback](holders-proposals-starve-the-fallback.md).

**Fix.** None yet, and none was tried.

**Cost.** The stall passes six failed rounds, after which a rival may win. That was not shown.

**Test.** `TestOpenScripts/slow-holder-stalls-fallback`, which is expected to fail.

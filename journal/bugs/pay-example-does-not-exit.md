# `pay.mjs` once did not exit

**Found by** `TestPayFromJavaScript`, once, on a busy machine.

**How it showed.** The script printed `final`, and was killed 90 s later.

**Cause.** Not proven. Nothing in the script runs after that line. Node has [a known deadlock](https://github.com/nodejs/node/issues/54918) where its event loop ends and it drains its worker tasks. 1,178 runs against a mock, 16 at once on three cores, did not hang. Nor did 68 runs each with and without the fix, under Node 20.20's `--stress-concurrent-allocation`. So the fix is unproved.

**Fix.** The script flushes its output and calls `process.exit`, so its event loop never ends.

**Cost.** None.

**Test.** None shows it.

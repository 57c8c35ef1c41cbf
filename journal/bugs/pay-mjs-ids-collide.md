# `pay.mjs` took two IDs that are not UTF-8 for one

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** Latin-1 `Müller` and `Möller` both exited 0, and one was paid. An empty ID counted as one too.

**Cause.** Our new `--id` repeated the mistake of [ids-not-utf8-collide](ids-not-utf8-collide.md): Node reads each bad byte as U+FFFD.

**Fix.** Such an ID, or an empty one, is refused.

**Cost.** None.

**Test.** `TestPayFromJavaScript`, in `paysAnIDOnce`.

The same tester noted from reading that IDs which differ in case would share a file on some disks, and that the folder was never synced. The file is now named by the ID's hash, and the folder is synced. Neither has a test.

# The simulator's `--alone` listened for nobody

**Found by** a developer, when seed 3 of `TestSeeds/closing` failed. At `1d6938b0`, 2 of 8 variations of its plan fail too.

**How it showed.** A restored group was started with `--alone` on a backup that lacked a few entries. It signed at once, and stopped as a second history when the one validator left handed those back.

**Cause.** The program listens for 3 s before it signs alone, and takes such entries back meanwhile. The simulator left that time at zero, which no operator can.

**Fix.** A closing's restores listen as the program does. No check was eased, and no seed or load changed. A second reader, a model, found that sound. The simulator's other roll calls still listen for no time.

**Test.** That seed. With the fix, 24 of 24 variations passed.

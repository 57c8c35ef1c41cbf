# `signer init` took the passphrase off a working signer's key

**Found by** a tester, a model, on the real programs.

**How it showed.** Run from an old copy of the node's home, it rewrote the signer's key in the clear, and its settings.

**Cause.** Any signer's home with the same key passed for a move that was cut short.

**Fix.** A move goes on only into a home where no signer has run, and whose key opens with the passphrase that is given.

**Test.** `TestAMoveLeavesAWorkingSignerAsItIs`.

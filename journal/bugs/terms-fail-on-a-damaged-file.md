# A damaged old file kept wallets from the anchor's terms

**Found by** a tester, a model, from reading.

**How it showed.** A wallet whose last terms ended in that file got 500 until the file was put back.

**Cause.** The anchor could not confirm the wallet's old prefix, and wallets go on only from `gone`.

**Fix.** The anchor answers `gone`, so both clients start as a new one does.

**Cost.** Such a wallet skips one comparison with its last terms, as it does after a gap.

**Tests.** `TestAnAnchorNamesAnOldFileThatIsLostOrDamaged`.

# A ruinous pair of rules needs no `--drastic` while the first is still to come

**Found by** a model that tested the real programs.

**How it showed.** `block_interval=10s` and then `epoch=11s` were both enacted with no word.

**Cause.** The check went by the rules in force alone.

**Fix.** It also holds the epoch and the interval against each change to come.

**Cost.** None.

**Test.** `TestAChangeCanBeDrasticBesideOneThatIsToCome`, which calls the new check, so only the script was seen to fail without it.

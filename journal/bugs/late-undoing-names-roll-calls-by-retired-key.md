# After a late undoing of `anchor_key`, roll calls were named by the retired key

**Found by** a model that tested the real programs, by reading.

**How it showed.** No earlier group would have taken such a roll call for a true one.

**Cause.** The name went by the newest enacted key, though that can never return.

**Fix.** A retired key names no roll call.

**Cost.** None. The undoing still waits, until a later change of `anchor_key` overrules it.

**Test.** `TestAnUndoingThatComesTooLateNamesNoRollCallByTheRetiredKey`.

# A revoked API key keeps its open streams

**Found by** a model that read the manual.

**How it showed.** A stream that was opened with a key went on after `apikey remove`.

**Cause.** A key was checked only as a call began.

**Fix.** A call with a key is checked again each second, and ended if the key has gone.

**Cost.** One goroutine for each call with a key.

**Test.** `TestARevokedKeyLosesItsOpenStreams`.

# A disk that turns slow costs two turns

**Found by** a model, as it built [the passing over of slow validators](../passing-over.md). **Open.**

**How it shows.** A validator's disk turns slow, and two of its turns can fail before others pass it over.

**Cause.** The node learns of it only when it next writes, and says so only after that.

No fix was tried. Nothing is lost.

**Test.** `TestOpenADiskThatTurnsSlowCostsItsNodesNextTurn` is expected to fail.

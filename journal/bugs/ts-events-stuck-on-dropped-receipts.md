# `client.events` looped on one event's dropped receipts

**Found by** a tester, a model that had not written the code, on real processes.

**How it showed.** At 2 Mbit/s, with 3,000 expired payments, it yielded the same 1,580 receipts for ever.

**Cause.** Those receipts share one event ID, and a visit ended after a second wherever it was. A long `block` event could be cut in the same way, and one over 1 MiB was refused.

**Fix.** A visit does not end inside a message or among receipts that share an ID, but for silence. One that takes 30 s ends in `gap`. A message may be 16 MiB, as in Go.

**Cost.** After dropped receipts a visit lasts until the next event.

**Test.** `TestLongAnswersAndSlowLinks`.

An ID for each receipt was the other way. The reverted payments that an event drops have no order that lasts between two requests, so it would have mended only the pending ones.

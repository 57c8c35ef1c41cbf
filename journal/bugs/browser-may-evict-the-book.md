# Nothing asked the browser to keep the book

**Found by.** A reviewer, a model, by reading.

**How it showed.** Not seen. A browser that is short of room may clear a site's IndexedDB.

**Cause.** The store never called `navigator.storage.persist`.

**Fix.** `browserStore` asks. A browser may still refuse, and the wallet is then like a second device.

**Cost.** Some browsers ask their user.

**Test.** `TestPaying`.

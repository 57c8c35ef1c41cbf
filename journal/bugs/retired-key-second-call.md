# TypeScript: the second call after a rest believed the anchor's retired key

**Found by** a tester, a model, on real processes.

**How it showed.** The anchor's key was replaced while a client rested for a minute. Of two lookups at once, the second said `final` for a false proof by the retired key. So did a lookup after one that had reached nobody.

**Cause.** The client noted the time when it asked about the key, and not when it got an answer, so that other calls need not wait.

**Fix.** Only an answer renews the trust, from the time of its question, and all calls wait for that answer. The nodes used to be asked only once beside the anchor, even if none answered, so a stolen member could keep a long-lived client on the old key. They are now asked once a minute.

**Cost.** Once a minute, calls wait for one round trip. A long-lived client that reaches neither the anchor nor two nodes now proves nothing final, like a new one.

**Test.** The stories of `model/retired.ts`, in `TestTheBookOfOrders`.

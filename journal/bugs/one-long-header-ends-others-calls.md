# One long header ended other clients' calls over HTTP/2

**Found by** a tester, a model.

**How it showed.** Behind HAProxy, a cookie of 24 KB ended five other clients' streams.

**Cause.** net/http ends the whole connection for a string that is longer than `MaxHeaderBytes`.

**Fix.** It decodes 64 KiB, and the server itself refuses a header of over 16 KiB.

**Cost.** A proxy that shares connections must still stop headers of over 64 KiB.

**Test.** `TestBothProtocolsTakeTheSameCalls`. `TestNoFormOfHeaderHoldsMuchMemory` keeps HTTP/1 to its old bound.

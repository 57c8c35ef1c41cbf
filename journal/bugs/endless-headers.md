# Headers that never ended took memory outside any caller's share

**Found by** the model that mended [the storm of small posts](small-post-storm.md), by reading.

**How it showed.** A connection sent 2,000 empty fields and no blank line. For 14 KB sent, the server held 230 KB for 5 s, on each of up to 60,000 connections. Looking for the same mistake, we found three more forms: a header sent behind another request (88 KB), fields after a chunked body (73 KB), and a `Trailer` field that declares thousands (224 KB). The last two last as long as the call waits.

**Cause.** Go's server parses fields into a map before any handler runs, so the limit of 100 fields came too late. It also counted names, and not lines.

**Fix** (`internal/base/intake/headers.go`). The connection counts a header's lines, and ends it once there are too many, so the client gets the usual `too_large`. The server reads at most 1 KiB ahead, and trailers are let go. The worst of the four now holds 34 KB, and connections are shared by source. Nodes and the anchor use the same server.

**Cost.** A request of 1 to 4 KiB takes up to three more reads.

**Tests.** `TestNoFormOfHeaderHoldsMuchMemory`, whose four cases all failed before, and `TestOnlyAHeadersOwnLinesCountAgainstIt`.

# TLS and API keys

## The problem

Both APIs were plain HTTP, so the anchor's tokens crossed the network in the clear unless an operator ran a proxy. Limits were shared by address, so an exchange behind one address got no more than any stranger, and anyone could read a node's metrics. Nothing here was chosen by timing.

## One address or two

| Option | Why it lost or won |
|---|---|
| Turn the one address into TLS | Every node, probe and member would have to change its URL at the moment of the restart. Members would wrap their own TLS in a second one, and a certificate that expired would then break the group. |
| Tell the two apart by the first byte | The port could not be closed to plain calls, and a mistyped URL would send a key in the clear. |
| **A second address, behind the same limits** | Callers move one at a time, and the members' links don't change. |

`net/http` wants to see a `*tls.Conn`, but the guard against long headers has to count lines after they are decrypted. So it wraps the TLS connection, the handshake happens on the first read, and HTTP/2 is not offered.

## Where a caller gives its key

A flag or one setting would send the same key to each of a wallet's nodes, which are meant to have different operators. A key in the URL belongs to one server, and Go programs already sent a URL's password and kept it out of logs. Secrets have a prefix, since some callers send a proxy's password in the same header, and those must not be refused as wrong keys.

A connection is counted before its first request shows a key. It moves to the key's share then, or a flood from the same address would evict it. A member that forwards a call names the caller's share, so the leader needs no copy of its keys.

## Rereading

The server polls the files' contents each second. Notices from the file system miss the links that Kubernetes swaps. Reading at each handshake would hang every new connection with the disk.

## The finer rules

The manual leaves these out, since only a reader of the code needs them.

The server rereads both files within a second of a change, so a renewal needs no restart. If the new pair can't be used, ends within a certificate, lacks its issuer, is not valid now or is for none of the old pair's hosts, it logs why and keeps the old pair. A file that ends between two intermediates looks like a chain that has grown shorter, and is taken, so put a new file in place by renaming it. It speaks HTTP/2 and HTTP/1.1 over TLS 1.2 or 1.3.

A server warns `certificate_ending` in the last tenth of the certificate's life, or its last 30 days if that is less. That fails `--check`, and raises an alert. A server that has just started leaves its job of renewal a minute first, unless the certificate has ended.

A running node goes on accepting the very certificate that it has verified for a member of the anchor, as it would over a connection that stayed open. So finality outlasts a failed renewal, also when the members restart. A node that restarts, and every other caller, refuses that certificate.

The TypeScript library keeps to the same addresses. A browser can't look a name up, so there a key goes over `http://` only to `localhost` or to a private address in digits.

A process reads its authorities once. To change the authority, list both in the file and restart the callers first.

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

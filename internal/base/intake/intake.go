// Package intake owns what the two HTTP servers share in taking requests: the server's loop,
// the limits on what clients may hold, how those are shared among sources, and the tidying of JSON.
package intake

import "bytes"

// TrimJSON drops the byte order mark and spaces that editors add.
func TrimJSON(data []byte) []byte { return bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff"))) }

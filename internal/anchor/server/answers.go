package server

import (
	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/remote"
)

const (
	// answersBytes bounds what large answers hold until their readers have taken them.
	answersBytes = 256 << 20
	// smallAnswerBytes and less are bounded by the number of requests, so that no reader keeps a node's poll out.
	smallAnswerBytes = 32 << 10
	// Each of these covers one item, and its text.
	entryBytes, listedBytes = 2 << 10, 512
)

// weigh estimates the memory that an answer holds. It must be charged before it is encoded.
func weigh(answer any) (bytes int) {
	switch a := answer.(type) {
	case remote.Page:
		if bytes = len(a.Entries) * entryBytes; a.Summary != nil {
			bytes += 2 * len(a.Summary.Fold)
		}
	case *anchor.Terms:
		bytes = len(a.Validators) * listedBytes
	case api.Movements:
		bytes = len(a.Movements) * listedBytes
	}
	return bytes
}

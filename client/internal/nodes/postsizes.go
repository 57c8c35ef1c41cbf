package nodes

import (
	"errors"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/ask"
)

// smallestPost is about 10 KB.
const smallestPost = 64

// postSizes says how many payments one post may carry.
type postSizes struct {
	// uplink is what this machine's link carries in time.
	uplink atomic.Int64
	// gateways has, by node, the limit on bodies that a 413 has shown.
	gateways sync.Map
}

func (s *postSizes) at(node string) int {
	if limit, known := s.gateways.Load(node); known {
		return min(limit.(int), int(s.uplink.Load()))
	}
	return int(s.uplink.Load())
}

// timed fits the next posts to the uplink, since a node waits only so long for a body. It reports whether they shrink.
func (s *postSizes) timed(payments int, took, patience time.Duration) bool {
	if took >= patience && payments > smallestPost {
		s.uplink.Store(int64(max(payments/4, smallestPost)))
		return true
	}
	if took < patience/3 {
		s.uplink.CompareAndSwap(int64(payments), int64(min(2*payments, api.MaxBulkPayments)))
	}
	return false
}

// tooLarge reports whether a post that failed is worth sending again in halves. Some gateways hang up on a
// large body before their 413 can be read. So does a node that dies, so only a 413 is remembered.
func (s *postSizes) tooLarge(node string, payments int, err error) bool {
	if payments > 1 && (errors.Is(err, ask.Status(http.StatusRequestEntityTooLarge)) || HasCode(err, api.CodeTooLarge)) {
		s.gateways.Store(node, payments/2)
		return true
	}
	return payments > smallestPost && (errors.Is(err, io.EOF) || errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE))
}

package node

import (
	"context"
	"crypto/sha256"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

const (
	// lease is how long after a pass of the loop its outcome may be served. A
	// process that was paused for longer may have missed a reset, and only its replica can tell.
	lease = 2 * time.Second
	// renewalWait is how long a request waits for the loop before it is told that the node is not ready.
	renewalWait = time.Second
)

// A front passes requests to the API only while the node is loaded and its loop is running.
type front struct {
	loading http.Handler
	opened  atomic.Pointer[opened]
}

type opened struct {
	api http.Handler
	// stepped is when the loop's last finished pass began, and renew waits for another.
	stepped func() time.Time
	renew   func(context.Context)
}

func (f *front) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	// A proxy that kept an answer would show an old balance, receipt or health as the present one.
	w.Header().Set("Cache-Control", "no-store")
	if o := f.opened.Load(); o != nil && o.leased(r.Context()) {
		o.api.ServeHTTP(w, r)
		return
	}
	f.loading.ServeHTTP(w, r)
}

func (o *opened) leased(ctx context.Context) bool {
	if time.Since(o.stepped()) < lease {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, renewalWait)
	defer cancel()
	o.renew(ctx)
	return time.Since(o.stepped()) < lease
}

// nameOf returns what a node calls itself to clients. It lasts through restarts, and does not tell which validator is behind a URL.
func nameOf(key *keys.Private, chainID chain.Hash) string {
	signature := key.Sign(chain.Digest("kestrel/node-name/v1", []chain.Hash{chainID}))
	return fmt.Sprintf("%.12x", sha256.Sum256(signature[:]))
}

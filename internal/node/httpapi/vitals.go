package httpapi

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/internal/base/wait"
	"harbor.example/kestrel/internal/payments/history"
)

const (
	// scrubPause holds the reading of the index to about 4 MB a second.
	scrubPause = 10 * time.Millisecond
	scrubEvery = time.Hour
)

// vitals are the facts of a node's health that only watching it shows. Times are Unix milliseconds.
type vitals struct {
	// head is when the newest block was announced, and failed when a call last got 500.
	head, failed atomic.Int64
	// These are lengths of time, as of the last sample.
	paymentWait, newAccountWait atomic.Int64
	// damaged lasts until a restart, as the damage does.
	damaged atomic.Bool
}

// watchHead runs until the node stops, and has the index, the payments' waits and the memory watched for as long.
func (con *console) watchHead() {
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	go con.watchIndex(ctx)
	go con.watchWaits(ctx)
	go con.watchMemory(ctx)
	for before := con.summary(); ; {
		select {
		case <-con.stopping:
			return
		case <-before.Changed:
		}
		now := con.summary()
		if now.Height > before.Height {
			con.vitals.head.Store(time.Now().UnixMilli())
		}
		before = now
	}
}

// watchIndex looks for damage to the receipt index, so that a balancer need not wait for a client to find it.
func (con *console) watchIndex(ctx context.Context) {
	for {
		err := con.History.Scrub(func() error { return wait.For(ctx, scrubPause) })
		if err != nil && ctx.Err() == nil {
			con.Log.Error("the receipt index failed its check", "cause", err)
		}
		if errors.Is(err, history.ErrDamaged) {
			con.vitals.damaged.Store(true)
		}
		if wait.For(ctx, scrubEvery) != nil {
			return
		}
	}
}

func (v *vitals) noteFailure(err error) {
	v.failed.Store(time.Now().UnixMilli())
	if errors.Is(err, history.ErrDamaged) {
		v.damaged.Store(true)
	}
}

package signerlink

import (
	"sync"
	"time"
)

// paceLasts is how long a pace says something with no further call.
const paceLasts = 10 * time.Second

// A pace is a moving average of the time that one kind of call takes when it succeeds.
type pace struct {
	mu      sync.Mutex
	average time.Duration
	ended   time.Time
}

func (p *pace) time(call func() error) error {
	began := time.Now()
	err := call()
	if err == nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.ended = time.Now()
		p.average += (p.ended.Sub(began) - p.average) / 8
	}
	return err
}

func (p *pace) lately() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.ended) > paceLasts {
		return 0
	}
	return p.average
}

package httpapi

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/internal/payments/history"
)

func TestOnlyAPostWaitsForTheWholeChainToStart(t *testing.T) {
	for name, test := range map[string]struct {
		method           string
		allWait, ready   bool
		readyAfter, took time.Duration
	}{
		"the chain starts":       {http.MethodPost, true, true, time.Second, time.Second},
		"it starts too late":     {http.MethodPost, true, false, time.Minute, startPatience},
		"only this node is late": {http.MethodPost, false, false, time.Second, 0},
		"a read":                 {http.MethodGet, true, false, time.Second, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			var now atomic.Pointer[history.Chain]
			now.Store(&history.Chain{State: history.State{AllWait: test.allWait}, Changed: make(chan struct{})})
			start := time.AfterFunc(test.readyAfter, func() { close(now.Swap(&history.Chain{State: history.State{Ready: true}}).Changed) })
			defer start.Stop()
			s, began := &backend{summary: func() history.Chain { return *now.Load() }}, time.Now()
			if ready := s.becomesReady(httptest.NewRequest(test.method, "/", nil)); ready != test.ready || time.Since(began) != test.took {
				t.Errorf("%s: ready is %t after %s", name, ready, time.Since(began))
			}
		})
	}
}

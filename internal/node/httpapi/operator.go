package httpapi

import (
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/replica"
)

// An Overview answers GET /v1/overview. Its times are Unix milliseconds.
type Overview struct {
	replica.Status
	ChainID chain.Hash `json:"chain_id"`
	Name    string     `json:"name"`
	// Now is this node's clock, to count down to a deadline by.
	Now chain.Time `json:"now"`
	// FirstHeight is the lowest block that the node still has.
	FirstHeight chain.Height `json:"first_height"`
	// PendingPayments are this node's clients', and in no block yet.
	PendingPayments int `json:"pending_payments"`
	// OrphanedPayments are in batches that a reset discarded and no fork has carried.
	OrphanedPayments uint64         `json:"orphaned_payments"`
	LastReset        *api.PastReset `json:"last_reset,omitempty"`
	// Evidence counts the items at /v1/evidence.
	Evidence int `json:"evidence"`
	// CheckpointTime is when the anchor last accepted a proof, or else when its log began.
	CheckpointTime chain.Time `json:"checkpoint_time"`
	Warnings       []Warning  `json:"warnings"`
}

// overviewAge is how long an overview is reused, so that no number of readers can keep the loop busy.
const overviewAge = 100 * time.Millisecond

type lastOverview struct {
	mu       sync.Mutex
	overview Overview
	taken    time.Time
}

func (s *server) getOverview(c *call) error {
	overview, err := s.overview(c)
	if err != nil {
		return err
	}
	overview.Now = chain.TimeOf(time.Now())
	overview.Warnings = overview.Warn(overview.CheckpointTime)
	return c.answer(func() (any, error) { return overview, nil })
}

func (s *server) overview(c *call) (Overview, error) {
	s.last.mu.Lock()
	defer s.last.mu.Unlock()
	if time.Since(s.last.taken) < overviewAge {
		return s.last.overview, nil
	}
	var status replica.Status
	var lastProof chain.Time
	if err := s.OnLoop(c.r.Context(), func(r Replica) { status, lastProof = r.Status(), LastProofTime(r.Anchor()) }); err != nil {
		return Overview{}, errStopping
	}
	summary := s.summary()
	overview := Overview{
		Status: status, ChainID: s.chainID, Name: s.Genesis.Name, FirstHeight: summary.FirstHeight, CheckpointTime: lastProof,
		PendingPayments: s.History.Pending(), OrphanedPayments: summary.Orphaned, Evidence: len(s.History.Evidence()),
	}
	overview.Ready = status.Ready && summary.Ready
	if resets := s.History.Resets(); len(resets) > 0 {
		overview.LastReset = &resets[len(resets)-1]
	}
	s.last.overview, s.last.taken = overview, time.Now()
	return overview, nil
}

func (s *server) getResets(c *call) error {
	return c.answer(func() (any, error) { return api.Resets{Resets: s.History.Resets()}, nil })
}

func (s *server) getEvidence(c *call) error {
	return c.answer(func() (any, error) { return api.Evidence{Evidence: s.History.Evidence()}, nil })
}

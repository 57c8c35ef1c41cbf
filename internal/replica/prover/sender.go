package prover

import (
	"errors"
	"log/slog"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/reclog"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
)

// warnEvery keeps an outage at the anchor from filling the log.
const warnEvery = 30 * time.Second

// SenderConfig is all that a Sender may touch.
type SenderConfig struct {
	Clock *alarm.Alarm
	Jobs  *jobs.Runner
	Chain chainstate.Reader
	Log   *slog.Logger
	// Commits is as in blocklog.Log, and Prove as in replica.Env.
	Commits func(from chain.Height, limit int) (read func() ([]chain.Certificate, error), count int)
	Prove   func(run []chain.Certificate, custodians []anchor.Custodian, done func(error))
	// Words returns what this node and its peers now say of their custody.
	Words func() Words
	// Answered is told how each proof fared.
	Answered func(accepted bool)
}

// A Sender reads and sends the proofs that a Prover asks for, on one fork.
type Sender struct {
	cfg    SenderConfig
	turns  Prover
	closed bool
	warned chain.Time
}

// NewSender returns an idle Sender.
func NewSender(cfg SenderConfig) *Sender { return &Sender{cfg: cfg} }

// Close says that the fork has been left, so nothing more is sent or counted.
func (s *Sender) Close() { s.closed = true }

// Forget is as in Prover.
func (s *Sender) Forget() { s.turns.Forget() }

// Step starts a proof if one is due.
func (s *Sender) Step(v *View) {
	blocks, wake := s.turns.Step(v)
	s.cfg.Clock.Reached(wake)
	if blocks.Limit > 0 {
		s.read(blocks, v.Head)
	}
}

func (s *Sender) read(blocks Range, last chain.Height) {
	read, count := s.cfg.Commits(blocks.From, min(blocks.Limit, int(last-blocks.From)+1))
	if count == 0 {
		s.skip(blocks)
		return
	}
	words := s.cfg.Words()
	parent, _ := s.cfg.Chain.Block(blocks.From - 1)
	var run []chain.Certificate
	var custodians []anchor.Custodian
	s.cfg.Jobs.Run(jobs.Parallel, "read certificates for a proof", func() error {
		saved, err := read()
		if errors.Is(err, reclog.ErrDropped) {
			return nil // another node's proof anchored them, and they were pruned meanwhile
		}
		run, custodians = words.Provable(parent.Header, saved)
		return err
	}, func() {
		if len(run) < count && !blocks.Ahead {
			s.turns.LacksCustody(s.cfg.Clock.Now())
		}
		switch {
		case s.closed:
		case len(run) == 0:
			s.skip(blocks)
		default:
			s.send(blocks, run, custodians)
		}
	})
}

func (s *Sender) skip(blocks Range) {
	if blocks.Ahead {
		s.turns.AheadEnded(s.cfg.Clock.Now(), 0)
	} else {
		s.turns.Skipped()
	}
}

func (s *Sender) send(blocks Range, run []chain.Certificate, custodians []anchor.Custodian) {
	sent := s.cfg.Clock.Now()
	s.cfg.Prove(run, custodians, func(err error) {
		if s.closed {
			return
		}
		now := s.cfg.Clock.Now()
		s.cfg.Answered(err == nil)
		s.turns.Answered(blocks, len(run), now, now.Sub(sent), err == nil)
		if err != nil && now.Sub(s.warned) >= warnEvery {
			s.warned = now
			s.cfg.Log.Warn("the anchor did not take a proof", "from", run[0].Header.Height, "blocks", len(run), "cause", err)
		}
	})
}

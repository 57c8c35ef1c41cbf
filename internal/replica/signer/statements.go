package signer

import (
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica/jobs"
)

// statements are the loop's way to a signer. All that gather while one call is on its way go in the next.
type statements struct {
	*Lease
	jobs *jobs.Runner
	// waiting is nil unless a call is on its way.
	waiting *lot
}

// A lot is one call's statements, and all that waits for them, in order. Each gets nil if the call has failed.
type lot struct {
	statements []statement.Statement
	then       []func([]chain.Signature)
}

// Statements returns the lease as the key of a loop.
func (l *Lease) Statements(runner *jobs.Runner) statement.Key {
	return &statements{Lease: l, jobs: runner}
}

func (s *statements) Later(said statement.Statement, done func(chain.Signature)) {
	if s.Failure() != nil {
		return // or whoever asks again at each step would spin. A renewal finds out when the signer is back.
	}
	idle := s.waiting == nil
	if idle {
		s.waiting = new(lot)
	}
	w, i := s.waiting, len(s.waiting.statements)
	w.statements = append(w.statements, said)
	w.then = append(w.then, func(signatures []chain.Signature) {
		if signatures != nil {
			done(signatures[i])
		}
	})
	if idle {
		s.send()
	}
}

func (s *statements) AfterSigning(done func()) {
	if s.waiting == nil {
		done()
		return
	}
	s.waiting.then = append(s.waiting.then, func([]chain.Signature) { done() })
}

func (s *statements) send() {
	sent := s.waiting
	s.waiting = new(lot)
	var signatures []chain.Signature
	s.jobs.Run(jobs.Statements, "signer", func() error {
		signatures, _ = s.attest(sent.statements) // the lease remembers a failure
		return nil
	}, func() {
		sent.end(signatures)
		for len(s.waiting.statements) == 0 && len(s.waiting.then) > 0 {
			unsigned := s.waiting
			s.waiting = new(lot)
			unsigned.end(nil)
		}
		if len(s.waiting.statements) > 0 {
			s.send()
		} else {
			s.waiting = nil
		}
	})
}

func (l *lot) end(signatures []chain.Signature) {
	for _, then := range l.then {
		then(signatures)
	}
}

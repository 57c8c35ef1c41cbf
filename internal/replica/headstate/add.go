package headstate

import (
	"errors"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/replica/chainstate"
	"harbor.example/kestrel/internal/replica/jobs"
)

// Add executes and saves checked batches, each the parent of the next.
func (m *Machine) Add(refs []chain.BatchRef) { m.add(refs, false) }

// Adding reports that some batch is being executed.
func (m *Machine) Adding() bool { return m.adding > 0 }

// add is told whether the batches were skipped, and so lie behind a loan.
func (m *Machine) add(refs []chain.BatchRef, skipped bool) {
	if first := m.cfg.Chain.Batch(refs[0].ID).Header; !m.cfg.Chain.BuildsOn(first.ParentRef()) {
		m.cfg.Invalid(refs[0], errors.New("it does not descend from the anchored state"))
		return
	}
	add := m.cfg.Store.AddRun
	if skipped {
		add = m.cfg.Store.Backfill
	}
	run := make([]*chain.Batch, len(refs))
	for i, ref := range refs {
		run[i] = m.cfg.Chain.BeginAdd(ref.ID)
		m.cfg.Log.Debug("batch checked", "seq", ref.Seq)
		if !skipped {
			m.NoteWorkOn(run[i].Header.ParentRef())
		}
	}
	var added int
	var refusal error
	m.adding++
	m.cfg.Jobs.Run(jobs.Ledger, "store a batch", func() (err error) {
		added, err = add(run)
		if errors.Is(err, store.ErrInvalid) || errors.Is(err, store.ErrSettled) {
			refusal, err = err, nil
		}
		return err
	}, func() {
		m.adding--
		entries := 0
		for _, whole := range run[:added] {
			entries += int(whole.Header.Count)
			m.cfg.Stored(whole)
		}
		m.cfg.Speed.Note(entries, m.cfg.Speed.LastJob())
		if refusal != nil && m.cfg.Chain.Batch(refs[added].ID).Stage == chainstate.Adding {
			m.cfg.Invalid(refs[added], refusal)
		}
		for _, ref := range refs[added:] {
			m.cfg.Chain.Unadd(ref.ID) // a snapshot may have settled only the start of the run
		}
	})
}

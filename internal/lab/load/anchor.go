package load

import (
	"context"
	"fmt"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
)

// meetAnchor finds a wrong anchor before any payment is sent, and returns how
// far its clock is ahead. Of a few readings it trusts the quickest.
func (r *run) meetAnchor(ctx context.Context) (ahead time.Duration, err error) {
	if r.Anchor == "" {
		return 0, nil
	}
	quickest := Never
	for range 8 {
		asked := time.Now()
		status, err := r.authority.Status(ctx)
		if err != nil {
			return 0, fmt.Errorf("ask the anchor: %w", err)
		}
		if status.ChainID != r.before.ChainID {
			return 0, fmt.Errorf("the anchor at %s is not these nodes' anchor", r.Anchor)
		}
		if took := time.Since(asked); took < quickest {
			quickest, ahead = took, time.UnixMilli(int64(status.Time)).Sub(asked.Add(took/2))
		}
	}
	return ahead, nil
}

// followLog copies the anchor's log as it grows, so that the record has it even if the anchor is down at the end.
func (r *run) followLog(ctx context.Context) {
	for next := uint64(0); ctx.Err() == nil; {
		entries, err := r.authority.Entries(ctx, next)
		if err != nil {
			pause(ctx, 10*retryGap)
			continue
		}
		next += uint64(len(entries))
		r.with(func() { r.record.Anchor = append(r.record.Anchor, entries...) })
	}
}

// finishLog adds the entries that a node heard of before followLog did.
func (r *run) finishLog(ctx context.Context) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), slowCall)
	defer cancel()
	entries, err := r.authority.AllEntries(ctx)
	if err != nil {
		r.say("the anchor's log may lack its last entries: %v", err)
	} else if have := len(r.record.Anchor); len(entries) > have {
		r.record.Anchor = append(r.record.Anchor, entries[have:]...)
	}
}

// awaitAnchor polls the anchor's status until it is good, or ctx ends.
func (r *run) awaitAnchor(ctx context.Context, good func(remote.Status) bool) (remote.Status, bool) {
	for {
		if status, err := r.authority.Status(ctx); err == nil && good(status) {
			return status, true
		}
		if !pause(ctx, 20*time.Millisecond) {
			return remote.Status{}, false
		}
	}
}

// A Member is a node's key with a stake. Stake 0 stands by, or leaves.
type Member struct {
	Key     chain.Signer
	Stake   chain.Stake
	Address string
}

func signRegistrations(ctx context.Context, authority *remote.Client, chainID chain.Hash, members []Member) ([]chain.Registration, error) {
	// One read of the log gives every nonce; a flood would otherwise ask thousands of times.
	entries, err := authority.AllEntries(ctx)
	if err != nil {
		return nil, fmt.Errorf("read the anchor's log: %w", err)
	}
	nonces := map[chain.Key]uint64{}
	for _, entry := range entries {
		if entry.Registration != nil {
			nonces[entry.Registration.Key]++
		}
	}
	registrations := make([]chain.Registration, len(members))
	for i, m := range members {
		registrations[i] = chain.Registration{Stake: m.Stake, Address: m.Address, Nonce: nonces[m.Key.Public()]}
		registrations[i].Sign(chainID, m.Key)
	}
	return registrations, nil
}

func postRegistrations(ctx context.Context, authority *remote.Client, token string, registrations []chain.Registration) error {
	outcomes, err := authority.RegisterAll(ctx, registrations, token)
	if err != nil {
		return fmt.Errorf("post registrations: %w", err)
	}
	for i, outcome := range outcomes {
		if outcome.Error != nil {
			return fmt.Errorf("register %s: %w", registrations[i].Key, outcome.Error)
		}
	}
	return nil
}

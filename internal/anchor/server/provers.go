package server

import (
	"errors"
	"maps"
	"strings"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/keys"
)

// barTime is how long a validator waits with the public after it has sent a bad proof.
const barTime = 10 * time.Minute

type voucher struct {
	remote.Voucher
	// honored says that the body it names has arrived. Until then a failure may be the link's.
	honored bool
}

func readVoucher(chainID chain.Hash, header string) (v voucher, err error) {
	fields := strings.Fields(header)
	if len(fields) != 3 || v.Prover.UnmarshalText([]byte(fields[0])) != nil || v.Body.UnmarshalText([]byte(fields[1])) != nil ||
		v.Signature.UnmarshalText([]byte(fields[2])) != nil || !(keys.Verifier{}).Verify(v.Claim(chainID)) {
		return v, api.Refuse(api.CodeBadRequest, "%s must hold a key, the body's SHA-256 and that key's signature for this chain", remote.ProverHeader)
	}
	return v, nil
}

// stakeOf returns the most that a key has in the sets that can be signing now.
func stakeOf(a *authority.Authority, key chain.Key) (stake chain.Stake) {
	log := a.Log()
	for _, cursor := range []uint64{log.Checkpoint().Cursor, log.Required(), log.Registrations()} {
		set := log.SetAt(cursor)
		if i, member := set.Index(key); member {
			stake = max(stake, set.At(i).Stake)
		}
	}
	return stake
}

// seats gives each validator one place at the validators' desk, so a faulty one can waste only one turn.
type seats struct {
	mu     sync.Mutex
	taken  map[chain.Key]bool
	barred map[chain.Key]time.Time
}

func (s *seats) take(key chain.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.taken[key] || time.Since(s.barred[key]) < barTime {
		return false
	}
	s.taken[key] = true
	return true
}

// leave bars the prover if the outcome shows that its proof was bad, and not just late, cut off or meant for an earlier leader.
func (s *seats) leave(v *voucher, outcome error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.taken, v.Prover)
	if refusal, ok := errors.AsType[*api.Error](outcome); ok && v.honored && !errors.Is(outcome, anchor.ErrSkipsBlocks) &&
		(refusal.Code == api.CodeBadProof || refusal.Code == api.CodeBadRequest || refusal.Code == api.CodeTooLarge) {
		maps.DeleteFunc(s.barred, func(_ chain.Key, at time.Time) bool { return time.Since(at) >= barTime })
		s.barred[v.Prover] = time.Now()
	}
}

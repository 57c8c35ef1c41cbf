package anchorhttp

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/keys"
)

const (
	// proverHeader holds a voucher: a key, the SHA-256 of the body and a signature, in hex.
	proverHeader = "Kestrel-Prover"
	// barTime is how long a validator waits with the public after it has sent a bad proof.
	barTime = 10 * time.Minute
)

// A voucher says who sends a proof. It can be checked before the body is read.
type voucher struct {
	prover    chain.Key
	body      chain.Hash
	signature chain.Signature
	// honored says that the body it names has arrived. Until then a failure may be the link's.
	honored bool
}

func (v *voucher) claim(chainID chain.Hash) chain.Claim {
	return chain.Claim{Key: v.prover, Signature: v.signature, Digest: chain.Digest("kestrel/prover/v1", []chain.Hash{chainID, v.body})}
}

func vouch(chainID chain.Hash, prover chain.Signer, body []byte) string {
	v := voucher{prover: prover.Public(), body: sha256.Sum256(body)}
	return fmt.Sprintf("%s %s %x", v.prover, v.body, prover.Sign(v.claim(chainID).Digest))
}

func readVoucher(chainID chain.Hash, header string) (v voucher, err error) {
	fields := strings.Fields(header)
	if len(fields) != 3 || v.prover.UnmarshalText([]byte(fields[0])) != nil || v.body.UnmarshalText([]byte(fields[1])) != nil ||
		v.signature.UnmarshalText([]byte(fields[2])) != nil || !(keys.Verifier{}).Verify(v.claim(chainID)) {
		return v, api.Refuse(api.CodeBadRequest, "%s must hold a key, the body's SHA-256 and that key's signature for this chain", proverHeader)
	}
	return v, nil
}

// isValidator looks at the sets that can be signing now.
func isValidator(a *anchor.Authority, key chain.Key) bool {
	log := a.Log()
	return a.Standing(key) != anchor.Standing{} && (log.SetAt(log.Checkpoint().Cursor).Has(key) ||
		log.SetAt(log.Overdue()).Has(key) || log.SetAt(log.Registrations()).Has(key))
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

// leave bars the prover if the outcome shows that its proof was bad, and not just late or cut off.
func (s *seats) leave(v *voucher, outcome error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.taken, v.prover)
	if refusal, ok := errors.AsType[*api.Error](outcome); ok && v.honored &&
		(refusal.Code == CodeBadProof || refusal.Code == api.CodeBadRequest || refusal.Code == api.CodeTooLarge) {
		s.barred[v.prover] = time.Now()
	}
}

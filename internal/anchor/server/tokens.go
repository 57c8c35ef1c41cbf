package server

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
)

func hashToken(token string) [sha256.Size]byte {
	return sha256.Sum256([]byte(strings.TrimSpace(token)))
}

// bears compares hashes, so that timing gives away not even a token's length.
func bears(r *http.Request, want [sha256.Size]byte) bool {
	given := hashToken(tokenOf(r))
	return subtle.ConstantTimeCompare(given[:], want[:]) == 1
}

func tokenOf(r *http.Request) string {
	if token := r.Header.Get(remote.TokenHeader); token != "" {
		return token
	}
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(token)
}

// youngToken begins no token of a release that kept no marks. So the log has the mark of any such token that was ever used.
const youngToken = "kestrel-operator-"

const revokedAdvice = "the token in the anchor's home was replaced, or came with a restore and may have been; " +
	"write the newest token to that file, or a new one that begins with " + youngToken + ", and restart the anchor"

// resume runs once the log is whole. The anchor signs on with a revoked token, since finality needs none.
func (s *service) resume(now chain.Time) error {
	if s.operator.RevokedBy(s.authority.Log()) {
		s.faults = &remote.Faults{} // those were set before the log was back
		s.log.Error("no token is accepted: " + revokedAdvice)
	}
	return s.authority.Resume(now, s.operator, s.start.rollID)
}

// withToken is with for a job that a token allows. Only a whole log can say that the token is still good.
func (s *service) withToken(job job) error { return s.with(s.unlessRevoked(job)) }

func (s *service) unlessRevoked(job job) job {
	return func(a *authority.Authority, now chain.Time) error {
		if s.operator.RevokedBy(a.Log()) {
			return errRevoked
		}
		return job(a, now)
	}
}

var errRevoked = api.Refuse(api.CodeUnauthorized, revokedAdvice)

// refuseToken tells whoever has the newest token why that fails too.
func (s *server) refuseToken(need string) error {
	if s.operator.RevokedBy(s.latest.Load().log) {
		return errRevoked
	}
	return api.Refuse(api.CodeUnauthorized, "this call needs %s", need)
}

func (s *server) forOperator(handle handler) handler {
	return func(r *http.Request) (any, error) {
		if !bears(r, s.token) {
			return nil, s.refuseToken("the anchor operator's token, as Authorization: Bearer <token>")
		}
		return handle(r)
	}
}

// tokenFor needs nothing stored. It rests on the anchor's key, so that it
// tells nothing of the operator's token, and on that token, so that changing it revokes all that it was used to get.
func (s *server) tokenFor(g remote.Grant) string {
	seal := s.key.Sign(chain.Digest("kestrel/token/v1", []chain.Hash{s.chainID, chain.Hash(g.Key), s.token}, uint64(g.MaxStake)))
	return fmt.Sprintf("%s-%d-%x", g.Key, g.MaxStake, sha256.Sum256(seal[:]))
}

// grantOf returns what the caller's token is good for, or nil for the operator's, which is good for all.
func (s *server) grantOf(r *http.Request) (*remote.Grant, error) {
	if bears(r, s.token) {
		return nil, nil
	}
	var g remote.Grant
	key, rest, _ := strings.Cut(tokenOf(r), "-")
	stake, _, _ := strings.Cut(rest, "-")
	maxStake, err := strconv.ParseUint(stake, 10, 64)
	g.MaxStake = chain.Stake(maxStake)
	if err != nil || g.Key.UnmarshalText([]byte(key)) != nil || !bears(r, hashToken(s.tokenFor(g))) {
		return nil, s.refuseToken("the key's own token, as Authorization: Bearer <token>; the anchor's operator makes one with 'kestrel admit'")
	}
	return &g, nil
}

func checkGranted(g *remote.Grant, r *chain.Registration) error {
	switch {
	case g == nil:
	case r.Key != g.Key:
		return api.Refuse(api.CodeUnauthorized, "this token is for key %s, not %s", g.Key, r.Key)
	case r.Stake > g.MaxStake:
		return api.Refuse(api.CodeUnauthorized, "this token is good for a stake of up to %d, not %d; ask the anchor's operator for another", g.MaxStake, r.Stake)
	}
	return nil
}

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
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
)

// bears compares hashes, so that timing gives away not even a token's length.
func bears(r *http.Request, want chain.Hash) bool {
	given := service.HashToken(tokenOf(r))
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

// refuseToken tells whoever has the newest token why that fails too. Before the roll call, this home may be
// an old one beside a sound group, so the caller must go on to the other members.
func (s *server) refuseToken(need string) error {
	if err := s.latest.Load().MustSign(); err != nil {
		return err
	}
	if s.latest.Load().Revoked {
		return service.ErrRevoked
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

// tokenFor needs nothing stored. It rests on the anchor's first key, so that it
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
	if err != nil || g.Key.UnmarshalText([]byte(key)) != nil || !bears(r, service.HashToken(s.tokenFor(g))) {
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

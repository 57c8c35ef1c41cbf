package server

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/anchor/signedcall"
)

// selfGuarded are the calls whose copies do nothing more, by an ID or a nonce of their own. They may share a challenge.
var selfGuarded = []string{"/v1/deposits", "/v1/registrations", "/v1/removals", "/v1/candidates"}

func (s *server) getChallenge(*http.Request) (any, error) {
	return s.reign.Load().challenges.Next(), nil
}

func (s *server) takeChallenge(challenge []byte, path string, body []byte) bool {
	challenges := s.reign.Load().challenges
	if slices.Contains(selfGuarded, path) {
		return challenges.IsFresh(challenge)
	}
	var grant remote.Grant
	subject, _, _ := strings.Cut(strings.TrimPrefix(path, "/v1/"), "/")
	if subject == "tokens" && decodeJSON(body, &grant) == nil {
		subject = grant.Key.String()
	}
	return challenges.Spend(challenge, subject)
}

// A credential is a call's signature, or else the token itself, as curl sends it.
type credential struct {
	request   *http.Request
	signature *signedcall.Signature
	token     string
}

func credentialOf(r *http.Request) credential {
	own := r.Header.Get(remote.TokenHeader)
	if signature, signed := signedcall.Parse(cmp.Or(own, r.Header.Get("Authorization"))); signed {
		return credential{request: r, signature: &signature}
	}
	if scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " "); own == "" && strings.EqualFold(scheme, "Bearer") {
		own = strings.TrimSpace(token)
	}
	return credential{request: r, token: own}
}

// shows compares hashes, so that timing gives away not even a token's length.
func (c credential) shows(token string) bool {
	if c.signature != nil {
		return signedcall.SecretOf(token).Made(*c.signature, c.request.Method, c.request.URL.RequestURI())
	}
	given, want := service.HashToken(c.token), service.HashToken(token)
	return subtle.ConstantTimeCompare(given[:], want[:]) == 1
}

// claim returns the grant that the caller says it has.
func (c credential) claim() (g remote.Grant, ok bool) {
	text := c.token
	if c.signature != nil {
		text = c.signature.Holder
	}
	key, rest, _ := strings.Cut(text, "-")
	stake, _, _ := strings.Cut(rest, "-")
	maxStake, err := strconv.ParseUint(stake, 10, 64)
	g.MaxStake = chain.Stake(maxStake)
	ok = err == nil && g.Key.UnmarshalText([]byte(key)) == nil
	return g, ok
}

// allow handles a call that has shown a token. A signed one gets its answer, or its lasting refusal, sealed.
func (s *server) allow(c credential, token string, handle handler) (any, error) {
	r := c.request
	if c.signature == nil {
		return handle(r)
	}
	// The body comes first, or a thief could have a challenge taken now and finish the call later.
	body, err := readBody(r.Body, max(maxRegistrationsBytes, maxFaultsBytes))
	if err != nil || !c.signature.Covers(body) {
		return nil, cmp.Or[error](err, api.Refuse(api.CodeBadRequest, "the body was changed after it was signed"))
	}
	if !s.takeChallenge(c.signature.Challenge, r.URL.Path, body) {
		return nil, api.Refuse(signedcall.CodeStale, "the challenge is spent or old, or was another leader's; sign the call again")
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	switch answer, err := handle(r); {
	case err == nil:
		return signedcall.SecretOf(token).Seal(*c.signature, answer, nil), nil
	case remote.IsRuling(refusalOf(err).Code):
		return signedcall.SecretOf(token).Seal(*c.signature, nil, refusalOf(err)), err
	default:
		return nil, err
	}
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
		if c := credentialOf(r); c.shows(s.token) {
			return s.allow(c, s.token, handle)
		}
		return nil, s.refuseToken("the anchor operator's token, as Authorization: Bearer <token>")
	}
}

// forGrantee passes on what the caller's token is good for, or nil for the operator's, which is good for all.
func (s *server) forGrantee(handle func(*http.Request, *remote.Grant) (any, error)) handler {
	return func(r *http.Request) (any, error) {
		c := credentialOf(r)
		if c.shows(s.token) {
			return s.allow(c, s.token, func(r *http.Request) (any, error) { return handle(r, nil) })
		}
		if g, claimed := c.claim(); claimed {
			if token := s.tokenFor(g); c.shows(token) {
				return s.allow(c, token, func(r *http.Request) (any, error) { return handle(r, &g) })
			}
		}
		return nil, s.refuseToken("the key's own token, as Authorization: Bearer <token>; the anchor's operator makes one with 'kestrel admit'")
	}
}

// tokenFor needs nothing stored. It rests on the anchor's first key, so that it
// tells nothing of the operator's token, and on that token, so that changing it revokes all that it was used to get.
func (s *server) tokenFor(g remote.Grant) string {
	seal := s.key.Sign(chain.Digest("kestrel/token/v1", []chain.Hash{s.chainID, chain.Hash(g.Key), service.HashToken(s.token)}, uint64(g.MaxStake)))
	return fmt.Sprintf("%s-%d-%x", g.Key, g.MaxStake, sha256.Sum256(seal[:]))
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

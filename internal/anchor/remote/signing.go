package remote

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/signedcall"
	"harbor.example/kestrel/internal/base/ask"
	"harbor.example/kestrel/internal/base/wait"
)

// Bearer, in front of a token, has calls send the token itself.
// No answer can bring that about, since a thief would give it.
const Bearer = "Bearer "

var errUnsigning = api.Refuse(api.CodeUnauthorized, "it takes no signed call; make sure that every URL is a member's, and that any proxy lets "+signedcall.ChallengePath+" through")

// tokenRefused is a refusal that can't be sealed, so a server that is no member may have made it up.
type tokenRefused struct{ error }

func (c *call) isSigned() bool { return c.token != "" && !strings.HasPrefix(c.token, Bearer) }

// attemptSigned is attempt for a call with a token. It believes only a sealed answer.
func (c *Client) attemptSigned(ctx context.Context, m *member, signed call, into any) error {
	ctx, cancel := context.WithTimeout(ctx, signedcall.ChallengeLife)
	defer cancel()
	secret := signedcall.SecretOf(signed.token)
	for {
		var challenge signedcall.Challenge
		if err := c.attempt(ctx, m, &call{path: signedcall.ChallengePath}, &challenge); codeOf(err) == api.CodeNotFound {
			return tokenRefused{errUnsigning}
		} else if err != nil {
			return unsealed(err)
		}
		signature := secret.Sign(challenge.Bytes, cmp.Or(signed.method, http.MethodGet), signed.path, signed.encoded)
		signed.token = signature.String()
		var sealed signedcall.Sealed
		if err := c.attemptSpaced(ctx, m, &signed, &sealed); codeOf(err) == signedcall.CodeStale {
			continue
		} else if err != nil {
			return unsealed(err)
		}
		refusal, err := secret.Open(signature, sealed, into)
		if refusal != nil {
			return ruling{refusal}
		}
		return err
	}
}

// attemptSpaced outwaits a gateway whose limit on the rate the challenge has used up. nginx says that with a 503.
func (c *Client) attemptSpaced(ctx context.Context, m *member, call *call, into any) error {
	for pause := time.Second / 8; ; pause *= 2 {
		err := c.attempt(ctx, m, call, into)
		if !errors.Is(err, ask.Status(http.StatusServiceUnavailable)) || pause > time.Second || wait.For(ctx, pause) != nil {
			return err
		}
	}
}

// unsealed keeps one server's word from passing for the anchor's last.
func unsealed(err error) error {
	refusal, refused := errors.AsType[*api.Error](err)
	switch _, unsent := errors.AsType[inClear](err); {
	case !refused || refusal.Temporary() || unsent:
		return err
	case refusal.Code == api.CodeUnauthorized:
		return tokenRefused{refusal}
	}
	return errors.New(refusal.Error())
}

func codeOf(err error) api.Code {
	if refusal, refused := errors.AsType[*api.Error](err); refused {
		return refusal.Code
	}
	return ""
}

// refusedByHalf returns the ruling on a token that half of the URLs or more have refused, or nil.
func (g *members) refusedByHalf(failures map[*member]error) error {
	count := 0
	for _, m := range g.all {
		if refusal, refused := errors.AsType[tokenRefused](failures[m]); refused {
			if count++; 2*count >= len(g.all) {
				return m.explain(ruling(refusal))
			}
		}
	}
	return nil
}

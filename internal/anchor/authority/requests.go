package authority

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A Request is one whose signature CheckRequest has checked.
type Request struct{ checked anchor.Request }

// CheckRequest needs no Authority, so that a forgery never holds one up.
func CheckRequest(chainID chain.Hash, v chain.Verifier, r anchor.Request) (Request, error) {
	if r.Need != anchor.NeedStart {
		return Request{}, fmt.Errorf("need is %.20q, and must be %q", r.Need, anchor.NeedStart)
	}
	if !v.Verify(r.Claim(chainID)) {
		return Request{}, errors.New("request is not signed by its key for this chain")
	}
	return Request{r}, nil
}

// Consider acts on a node's request. Nodes see the log late, so one that is out of date is no error.
func (a *Authority) Consider(now chain.Time, request Request) error {
	if _, err := a.Tick(now); err != nil {
		return err
	}
	r := request.checked
	if !a.log.Unstarted(r.Key) {
		return nil
	}
	return a.publish(now, anchor.Entry{Started: &r.Key})
}

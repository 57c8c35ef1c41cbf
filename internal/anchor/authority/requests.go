package authority

import (
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
)

// A Request is one whose signature CheckRequest has checked.
type Request struct{ checked anchor.Request }

// A petition is the validators that have asked for a fork since the log last made progress.
// It is not saved, since they keep asking.
type petition struct {
	anchor.Progress
	signers map[chain.Key]bool
}

// CheckRequest needs no Authority, so that a forgery never holds one up.
func CheckRequest(chainID chain.Hash, v chain.Verifier, r anchor.Request) (Request, error) {
	if r.Need != anchor.NeedStart && r.Need != anchor.NeedFork {
		return Request{}, fmt.Errorf("need is %.20q, and must be %q or %q", r.Need, anchor.NeedStart, anchor.NeedFork)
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
	switch r := request.checked; {
	case r.Need == anchor.NeedStart && a.log.Unstarted(r.Key):
		return a.publish(now, anchor.Entry{Started: &r.Key})
	case r.Need == anchor.NeedFork && r.Progress == a.log.Progress():
		return a.petitionForFork(now, r.Key)
	}
	return nil
}

// petitionForFork posts a renewal once over a third of the stake has asked. That is a registration
// of the zero key with no stake, so it changes no set and uses up nobody's nonce.
func (a *Authority) petitionForFork(now chain.Time, key chain.Key) error {
	set := a.log.SetAt(a.log.Registrations())
	// Any registration that waits brings the fork by itself, an earlier renewal included.
	if a.log.NextDeadline() != 0 || !set.Has(key) {
		return nil
	}
	if a.petition.Progress != a.log.Progress() {
		a.petition = petition{a.log.Progress(), map[chain.Key]bool{}}
	}
	a.petition.signers[key] = true
	if !set.MeetsEveryQuorum(stakeOf(set, a.petition.signers)) {
		return nil
	}
	return a.impose(now, chain.Key{})
}

package client

import (
	"cmp"
	"errors"
	"fmt"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
	"harbor.example/kestrel/tx"
)

// This file reads from a proof who signs an order, and until when. Only the ledger counts fees against a limit.

var (
	// ErrNoGrant means that a grant has been ended or is past its end, or that it was never made as far as is final.
	ErrNoGrant = errors.New("there is no such grant")
	// ErrExpired means that a proposal or a payment request is past its time, and that its order is unpaid.
	ErrExpired = errors.New("it has expired")
	// ErrLimit means that the order costs more than is left of a grant's limit or hold. The order stays open.
	ErrLimit error = tx.RefusedLimit
)

// judgeRights is for an order that has not ended, so that a repeat has its first outcome whatever has become of its grant.
func (s *subject) judgeRights(o Outcome, seen *sight) (Outcome, error) {
	e := &s.envelope
	for _, key := range s.ends() {
		_, exists, _ := seen.Grant(key) // the look has checked that both are covered
		made, _ := seen.Order(key)
		if !exists && s.onlyEnds && made.State == tx.Done {
			o.State, o.Receipt.Status = Paid, chain.StatusFinal
			return o, nil
		} else if !exists {
			return o, forNow{noGrant(e.Payer.Account, key, s.hints.Grants)}
		}
	}
	err := s.checkGrant(&e.Payer, seen, e.Space)
	if e.Sponsor != nil {
		err = cmp.Or(err, s.checkGrant(e.Sponsor, seen.sponsor, chain.Key{}))
	}
	switch {
	case err != nil:
		return o, forNow{err}
	case s.toOwnKey && seen.signers(e.Payer).Address() != e.Payer.Account: // on every proof, since the first may be from before a handover
		return o, forNow{ErrNeedsTo}
	case s.closes != 0 && seen.Second > s.closes:
		return o, forNow{fmt.Errorf("%w at %s, and %q is not paid", ErrExpired, secondText(s.closes), s.id)}
	case s.opens != 0 && !e.Lasting():
		return o, errors.New("only an order with your own ID and no date can be signed for a later time")
	case e.Payer.HasGrant() && o.State == Unpaid && e.Total > seen.grant.Left(max(seen.Second, s.opens, e.Since)):
		return o, forNow{fmt.Errorf("%q is not paid, since %w", s.id, ErrLimit)} // a node that holds the loser of a race would only say that it waits
	}
	return o, nil
}

func (s *subject) checkGrant(a *tx.Authority, seen *sight, payee chain.Key) error {
	g, name := seen.grant, nameOfGrant(a.Account, a.Grant, s.hints.Grants)
	switch {
	case !a.HasGrant():
		return nil
	case g.Amount == 0:
		return noGrant(a.Account, a.Grant, s.hints.Grants)
	case max(seen.Second, s.opens) > g.End:
		return fmt.Errorf("%w: %s lasts only until %s", ErrNoGrant, name, secondText(g.End))
	case g.Payee == payee:
		return nil
	case g.Payee == chain.Key{}:
		return fmt.Errorf("%w: %s names no payee, so give none for it", tx.RefusedScope, name)
	}
	return fmt.Errorf("%w: %s is only for pulls and captures that pay %s", tx.RefusedScope, name, keys.FormatAddress(g.Payee))
}

func noGrant(account chain.Key, key chain.OrderKey, names []string) error {
	return fmt.Errorf("%w: %s has no grant %s; it has been ended, or was never made", ErrNoGrant, keys.FormatAddress(account), nameOfGrant(account, key, names))
}

// draft gives every signing the longest life, so that workers who sign on the same proof sign the same transaction.
func (s *subject) draft(steps []tx.Step, since uint64, seen *sight) (*tx.Draft, error) {
	e := s.envelope
	e.Since, e.Expiry = since, min(since+tx.MaxLife, cmp.Or(s.closes, tx.Never), cmp.Or(seen.grant.End, tx.Never))
	if e.Payer.Keyholders = seen.signers(e.Payer); e.Lasting() {
		e.Cutover = seen.cutover
	}
	if e.Sponsor != nil {
		e.Sponsor = new(*e.Sponsor)
		e.Sponsor.Keyholders, e.Expiry = seen.sponsor.signers(*e.Sponsor), min(e.Expiry, cmp.Or(seen.sponsor.grant.End, tx.Never))
	}
	draft, err := tx.NewDraft(e, steps...)
	if err != nil || !s.paysFeesInForce {
		return draft, err
	}
	e.MaxFee = mostFee(seen.rules, draft, steps)
	return tx.NewDraft(e, steps...)
}

// nameTheLimit adds the grants' terms to a refusal that is about them.
func (s *subject) nameTheLimit(err error, seen *sight) error {
	if refusal, _ := errors.AsType[tx.Refusal](err); seen == nil || refusal != tx.RefusedLimit && refusal != tx.RefusedHold && refusal != tx.RefusedScope {
		return err
	}
	name := func(seen *sight, key chain.OrderKey) {
		if g, exists, _ := seen.Grant(key); exists { // the look has checked that it is covered
			err = fmt.Errorf("%w.\nThe grant %s: %s", err, nameOfGrant(seen.Address, key, s.hints.Grants), DescribeGranted(g, seen.Second))
		}
	}
	if payer := &s.envelope.Payer; payer.HasGrant() {
		name(seen, payer.Grant)
	} else {
		for _, key := range s.ends() {
			name(seen, key)
		}
	}
	if sponsor := s.envelope.Sponsor; sponsor != nil && sponsor.HasGrant() {
		name(seen.sponsor, sponsor.Grant)
	}
	return err
}

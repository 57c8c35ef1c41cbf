package server

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"sync"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/intake"
)

const maxRegistrationsBytes = remote.MaxRegistrations << 10

// A registrar queues requests while the disk is busy, so that they share a sync.
type registrar struct {
	mu    sync.Mutex
	queue []*filing
}

// A filing is one request's registrations.
type filing struct {
	registrations []chain.Registration
	// replies stays nil until they are saved.
	replies []remote.Reply
}

func (g *registrar) add(f *filing) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.queue = append(g.queue, f)
}

// take returns the oldest filings: few enough not to hold up an epoch for long.
func (g *registrar) take() (group []*filing, all []chain.Registration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for len(g.queue) > 0 && len(all)+len(g.queue[0].registrations) <= remote.MaxRegistrations {
		group, all = append(group, g.queue[0]), append(all, g.queue[0].registrations...)
		g.queue[0], g.queue = nil, g.queue[1:]
	}
	return group, all
}

func (s *server) register(registrations []chain.Registration) (replies []remote.Reply, err error) {
	// A refused filing must not stay in the queue, for a later caller to save.
	if !s.isSigning() {
		if err := s.with(func(*authority.Authority, chain.Time) error { return nil }); err != nil {
			return nil, err
		}
	}
	if s.operator.RevokedBy(s.latest.Load().log) {
		return nil, errRevoked
	}
	mine := &filing{registrations: registrations}
	s.registrar.add(mine)
	for replies == nil && err == nil {
		err = s.withToken(func(a *authority.Authority, now chain.Time) (err error) {
			if mine.replies == nil {
				err = s.saveGroup(a, now)
			}
			replies = mine.replies
			return err
		})
	}
	return replies, err
}

func (s *server) saveGroup(a *authority.Authority, now chain.Time) error {
	group, all := s.registrar.take()
	results, err := a.RegisterAll(now, all)
	if err != nil {
		return err
	}
	for _, f := range group {
		f.replies = make([]remote.Reply, len(f.registrations))
		for i := range f.replies {
			f.replies[i] = replyTo(a.Log(), results[i])
		}
		results = results[len(f.replies):]
	}
	return nil
}

func replyTo(log *anchor.Log, result authority.Ruling) remote.Reply {
	switch {
	case errors.Is(result.Err, authority.ErrNonce):
		return remote.Reply{Error: api.Refuse(api.CodeWrongNonce, "%v", result.Err)}
	case result.Err != nil:
		return remote.Reply{Error: refusalOf(asRefusal(result.Err))}
	}
	return remote.Reply{Posted: new(place(log, result.Seq))}
}

func (s *server) postRegistrations(r *http.Request) (any, error) {
	grant, err := s.grantOf(r)
	if err != nil {
		return nil, err
	}
	body, err := readBody(r.Body, maxRegistrationsBytes)
	if err != nil {
		return nil, err
	}
	items := []json.RawMessage{body}
	isArray := bytes.HasPrefix(intake.TrimJSON(body), []byte("["))
	if isArray {
		items = nil
		if err := decodeJSON(body, &items); err != nil {
			return nil, api.Refuse(api.CodeBadRequest, "malformed array of registrations: %v", err)
		}
	}
	if len(items) > remote.MaxRegistrations {
		return nil, api.Refuse(api.CodeTooLarge, "array has %d registrations, over the limit of %d", len(items), remote.MaxRegistrations)
	}
	registrations := make([]chain.Registration, len(items))
	for i, item := range items {
		if err := decodeJSON(item, &registrations[i]); err != nil {
			return nil, api.Refuse(api.CodeBadRequest, "malformed registration at index %d: %v", i, err)
		}
		if err := checkGranted(grant, &registrations[i]); err != nil {
			return nil, err
		}
	}
	replies, err := s.register(registrations)
	switch {
	case err != nil || isArray:
		return replies, err
	case replies[0].Error != nil:
		return nil, replies[0].Error
	}
	return replies[0].Posted, nil
}

func (s *server) getRegistration(r *http.Request) (any, error) {
	q := query{request: r}
	seq := q.number("seq", 0)
	if q.err != nil {
		return nil, q.err
	}
	var record remote.Record
	var shelved bool
	err := s.with(func(a *authority.Authority, _ chain.Time) error {
		if posted := a.Log().Registrations(); seq >= posted {
			return api.Refuse(api.CodeNotFound, "there is no registration %d: %d are posted, numbered from 0", seq, posted)
		}
		if shelved = seq < a.Log().FirstCursor(); !shelved {
			record = remote.Record{Posted: place(a.Log(), seq), Registration: a.Log().Registration(seq), Copied: seq < s.copied(a.Log())}
		}
		return nil
	})
	if shelved && err == nil {
		return s.oldRegistration(r, seq)
	}
	return record, err
}

func (s *server) getKey(r *http.Request) (any, error) {
	var key chain.Key
	q := query{request: r}
	q.hex("key", &key)
	if q.err != nil {
		return nil, q.err
	}
	var record remote.KeyRecord
	err := s.with(func(a *authority.Authority, _ chain.Time) (err error) {
		if record.Standing, err = a.Standing(key); err == nil {
			record.Known, err = a.Knows(key)
		}
		if err != nil {
			return api.Refuse(api.CodeInternal, "%v", err)
		}
		return nil
	})
	return record, err
}

package server

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/intake"
)

const maxRegistrationsBytes = remote.MaxRegistrations << 10

func (s *server) postRegistrations(r *http.Request, grant *remote.Grant) (any, error) {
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
	register := s.register
	if grant != nil {
		register = s.registerGranted
	}
	replies, err := register(r.Context(), registrations)
	switch {
	case err != nil || isArray:
		return replies, err
	case replies[0].Error != nil:
		return nil, replies[0].Error
	}
	return replies[0].Posted, nil
}

func (s *server) register(ctx context.Context, registrations []chain.Registration) ([]remote.Reply, error) {
	return call(ctx, s.shared, func(s *service.Service, done func([]remote.Reply, error)) { s.Desk().Register(registrations, done) })
}

func (s *server) registerGranted(ctx context.Context, registrations []chain.Registration) ([]remote.Reply, error) {
	return call(ctx, s.shared, func(s *service.Service, done func([]remote.Reply, error)) {
		s.Desk().RegisterGranted(registrations, done)
	})
}

func (s *server) getRegistration(r *http.Request) (any, error) {
	q := query{request: r}
	seq := q.number("seq", 0)
	if q.err != nil {
		return nil, q.err
	}
	record, err := lookUp(r.Context(), s.shared, func(d *service.Desk) (*remote.Record, error) { return d.Registration(seq) })
	if record == nil && err == nil {
		return s.seenBy(r, s.latest.Load()).OldRegistration(seq)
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
	return lookUp(r.Context(), s.shared, func(d *service.Desk) (remote.KeyRecord, error) { return d.Key(key) })
}

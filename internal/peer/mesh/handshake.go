package mesh

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"time"

	"harbor.example/kestrel/chain"
)

const handshakeTimeout = 4 * time.Second

// A bootID tells a restarted peer from the process that it replaces.
type bootID uint64

// A hello follows TLS. The higher key sends one, and the lower decides and answers.
type hello struct {
	ChainID chain.Hash
	Boot    bootID
	// Linked is the process with the receiver's key that the sender hears already, if any.
	Linked  bootID
	Verdict verdict
}

type verdict uint8

const (
	welcome verdict = iota
	full
	duplicate
	refused

	// succeeds is a bit beside those, and is as in an identity.
	succeeds verdict = 0x80
)

// open turns a connection into a running link, or closes it. dialed is nil if the peer dialed.
func (m *Mesh) open(socket net.Conn, dialed *chain.Key, began time.Time) error {
	defer context.AfterFunc(m.ctx, func() { socket.Close() })()
	l, err := m.secure(socket, dialed)
	if err == nil && m.decides(l.peer) {
		err = m.decide(l, began)
	} else if err == nil {
		err = m.ask(l, began)
	}
	if err != nil {
		socket.Close()
		return err
	}
	_ = socket.SetDeadline(time.Time{}) // fails only once closed, which the reader finds out
	m.running.Go(func() { m.drop(l, l.read()) })
	m.running.Go(func() { m.drop(l, l.write()) })
	m.config.Log.Debug("peer link opened", "peer", l.peer, "address", socket.RemoteAddr().String())
	return nil
}

func (m *Mesh) secure(socket net.Conn, dialed *chain.Key) (*link, error) {
	socket, err := tune(socket, m.config.Congestion)
	if err != nil {
		return nil, err
	}
	if err := socket.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	role := tls.Server
	if dialed != nil {
		role = tls.Client
	}
	joining := &joiningConn{Conn: meteredConn{socket, &m.counters}}
	own := m.own.Load()
	conn := role(joining, own.tls)
	if err := conn.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	peer, err := peerKey(conn.ConnectionState())
	switch {
	case err != nil:
		return nil, err
	case dialed != nil && peer != *dialed:
		return nil, fmt.Errorf("a different node answered: %s", peer)
	case peer == own.key:
		return nil, errors.New("the peer has this node's own key")
	}
	l := newLink(m, conn, joining, peer)
	l.own = own
	return l, nil
}

func (m *Mesh) ask(l *link, began time.Time) error {
	var refusal error
	m.mu.Lock()
	if _, fits := m.roomFor(l); !fits {
		m.counters.refused.Add(1)
		refusal = errFull
	}
	m.mu.Unlock()
	if err := errors.Join(m.sayHello(l, refusal), refusal); err != nil {
		return err
	}
	if err := m.hearHello(l); err != nil {
		return err
	}
	return m.install(l, began)
}

func (m *Mesh) decide(l *link, began time.Time) error {
	err := m.hearHello(l)
	if err == nil {
		err = m.install(l, began)
	}
	if failure := m.sayHello(l, err); failure != nil && err == nil {
		m.drop(l, failure) // its reader and writer then end at once, and free what was queued
	}
	return err
}

func (m *Mesh) sayHello(l *link, refusal error) error {
	m.mu.Lock()
	h := hello{ChainID: m.config.ChainID, Boot: m.boot, Linked: m.runningAs(l.peer)}
	m.mu.Unlock()
	switch {
	case errors.Is(refusal, errFull):
		h.Verdict = full
	case errors.Is(refusal, errDuplicate):
		h.Verdict = duplicate
	case refusal != nil:
		h.Verdict = refused
	}
	if l.displaces() {
		h.Verdict |= succeeds
	}
	return binary.Write(l.conn, binary.BigEndian, h)
}

func (m *Mesh) hearHello(l *link) error {
	var h hello
	if err := binary.Read(l.conn, binary.BigEndian, &h); err != nil {
		return fmt.Errorf("no hello from the peer: %w", err)
	}
	l.boot, l.hasLink, l.succeeds = h.Boot, h.Linked == m.boot, h.Verdict&succeeds != 0
	h.Verdict &^= succeeds
	switch {
	case h.ChainID != m.config.ChainID:
		return fmt.Errorf("the peer is on chain %s, not %s: the genesis files differ", h.ChainID, m.config.ChainID)
	case h.Linked.excludes(m.boot) && !l.displaces():
		return errKeyInUse
	case h.Verdict == welcome:
		return nil
	case h.Verdict == full:
		return fmt.Errorf("the peer has %w", errFull)
	case h.Verdict == duplicate:
		return errDuplicate
	}
	return errors.New("the peer refused the link")
}

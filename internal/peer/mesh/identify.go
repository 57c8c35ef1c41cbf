package mesh

import (
	"context"
	"crypto/tls"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/base/intake"
)

// Identify returns the key of the node at an address, and opens no link.
func (m *Mesh) Identify(ctx context.Context, address string) (chain.Key, error) {
	sockets := &dial.Dialer{Timeout: dialTimeout, From: m.sourceFor(address), Tune: tuneDial}
	socket, err := sockets.DialContext(ctx, "tcp", address)
	if err != nil {
		return chain.Key{}, err
	}
	defer socket.Close()
	ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	conn := tls.Client(socket, m.own.Load().tls)
	if err := conn.HandshakeContext(ctx); err != nil {
		return chain.Key{}, err
	}
	return peerKey(conn.ConnectionState())
}

// SourceOf returns where a linked peer is on the network. Keys are free, and those are not.
func (m *Mesh) SourceOf(peer chain.Key) (source intake.Source) {
	if l := m.linkTo(peer); l != nil {
		source = l.source()
	}
	return source
}

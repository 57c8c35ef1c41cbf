// Package guest joins the validators' mesh with a key that has no stake, and listens.
package guest

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/big"
	"net"
	"time"

	"harbor.example/audit/spec"
)

const (
	streamFlags = 5
	lastFlag    = 2
	helloSize   = 32 + 8 + 8 + 1
	maxMessage  = 64 << 20
	silence     = 6 * time.Second
)

// Guest is one identity, which may link to many nodes.
type Guest struct {
	chain, key  spec.Hash
	hello       []byte
	certificate tls.Certificate
}

// New makes a guest with a fresh key.
func New(chain spec.Hash) (*Guest, error) {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: time.Now().AddDate(1, 0, 0)}
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	hello := make([]byte, helloSize)
	copy(hello, chain[:])
	rand.Read(hello[32:40])
	return &Guest{chain, spec.Hash(public), hello, tls.Certificate{Certificate: [][]byte{der}, PrivateKey: private}}, err
}

// Listen passes on each message from the node with this address and key, until the link ends.
// Every second it asks for the commit certificates from the height that wanted gives, unless that is 0.
func (g *Guest) Listen(ctx context.Context, address string, key spec.Hash, wanted func() uint64, receive func(Message)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: silence}, Config: g.config(key)}
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	if err := g.greet(conn, key); err != nil {
		return err
	}
	go ping(ctx, conn, wanted)
	return readMessages(conn, receive)
}

func (g *Guest) config(key spec.Hash) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{"kestrel/9", "kestrel/8", "kestrel/7", "kestrel/6", "kestrel/5"}, Certificates: []tls.Certificate{g.certificate},
		InsecureSkipVerify: true, // certificates are self-signed, so the key is pinned instead
		VerifyConnection: func(state tls.ConnectionState) error {
			if !ed25519.PublicKey(key[:]).Equal(state.PeerCertificates[0].PublicKey) {
				return errors.New("another key answers at the node's address")
			}
			return nil
		},
	}
}

func (g *Guest) greet(conn net.Conn, key spec.Hash) error {
	theirs := make([]byte, helloSize)
	send := func() error { _, err := conn.Write(g.hello); return err }
	hear := func() error { _, err := io.ReadFull(conn, theirs); return err }
	steps := []func() error{hear, send}
	if bytes.Compare(g.key[:], key[:]) > 0 {
		steps = []func() error{send, hear}
	}
	_ = conn.SetReadDeadline(time.Now().Add(silence)) // fails only if closed, and then so does the read
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	if verdict := theirs[helloSize-1]; spec.Hash(theirs[:32]) != g.chain || verdict != 0 {
		return fmt.Errorf("not welcome: chain %x, verdict %d", theirs[:32], verdict)
	}
	return nil
}

func ping(ctx context.Context, conn net.Conn, wanted func() uint64) {
	for ctx.Err() == nil {
		var message []byte
		if from := wanted(); from > 0 {
			message = wantCommits(from)
		}
		if _, err := conn.Write(append([]byte{0, lastFlag, 0, byte(len(message))}, message...)); err != nil {
			return
		}
		time.Sleep(time.Second)
	}
}

func readMessages(conn net.Conn, receive func(Message)) error {
	in := bufio.NewReader(conn)
	var streams [streamFlags + 1]bytes.Buffer
	for {
		_ = conn.SetReadDeadline(time.Now().Add(silence)) // fails only if closed, and then so does the read
		var frame struct{ Flags, Length uint16 }
		if err := binary.Read(in, binary.BigEndian, &frame); err != nil {
			return err
		}
		stream := &streams[frame.Flags&streamFlags]
		if _, err := io.CopyN(stream, in, int64(frame.Length)); err != nil {
			return err
		}
		if stream.Len() > maxMessage {
			return fmt.Errorf("%w: over %d bytes", ErrMalformed, maxMessage)
		}
		if frame.Flags&lastFlag == 0 || stream.Len() == 0 {
			continue
		}
		message, err := parse(stream.Bytes())
		if err != nil {
			return err
		}
		stream.Reset()
		receive(message)
	}
}

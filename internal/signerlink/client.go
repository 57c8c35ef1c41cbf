package signerlink

import (
	"bytes"
	"context"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/statement"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/keys"
)

const (
	// callTimeout is far past any sync of a disk that can keep up with blocks.
	callTimeout = 2 * time.Second
	// keptConnections cover a write, a renewal, the loop's statements and those of jobs, so that none waits for a handshake.
	keptConnections = 16
)

// A Client implements signer.Calls.
type Client struct {
	ctx               context.Context
	address           string
	web               *http.Client
	writes, attesting pace
}

// NewClient returns a node's way to a validator's signer. Its calls end with ctx.
func NewClient(ctx context.Context, address string, node *keys.Private, validator chain.Key) *Client {
	transport := &http.Transport{TLSClientConfig: clientTLS(node, validator), MaxIdleConnsPerHost: keptConnections, TLSHandshakeTimeout: callTimeout, IdleConnTimeout: 30 * time.Second}
	context.AfterFunc(ctx, transport.CloseIdleConnections)
	return &Client{ctx: ctx, address: address, web: &http.Client{Transport: transport, Timeout: callTimeout}}
}

// Lease implements signer.Calls.
func (c *Client) Lease(a signer.Application) (grant signer.Grant, err error) {
	err = c.call(leasePath, a, &grant)
	return grant, err
}

// Write implements signer.Calls.
func (c *Client) Write(w signer.Write) (signature chain.Signature, err error) {
	err = c.writes.time(func() error { return c.call(writesPath, w, &signature) })
	return signature, err
}

// Attest implements signer.Calls.
func (c *Client) Attest(known signer.Digests, statements []statement.Statement) (signatures []chain.Signature, err error) {
	err = c.attesting.time(func() error { return c.call(statementsPath, statementsCall{known, statements}, &signatures) })
	if err == nil && len(signatures) != len(statements) {
		return nil, fmt.Errorf("the signer at %s gave %d signatures for %d statements", c.address, len(signatures), len(statements))
	}
	return signatures, err
}

// Takes returns how long a signature has lately taken.
func (c *Client) Takes() time.Duration { return max(c.writes.lately(), c.attesting.lately()) }

func (c *Client) call(path string, call, into any) error {
	err := c.post(path, call, into)
	if failed, ok := errors.AsType[*url.Error](err); ok {
		err = failed.Err
	}
	if err != nil {
		return fmt.Errorf("the signer at %s: %w", c.address, err)
	}
	return nil
}

func (c *Client) post(path string, call, into any) error {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodPost, "https://"+c.address+path, bytes.NewReader(codec.Encode(call)))
	if err != nil {
		return err
	}
	response, err := c.web.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	switch {
	case err != nil:
		return err
	case response.StatusCode == http.StatusOK:
		return codec.Decode(body, into)
	default:
		return refusal{string(bytes.TrimSpace(body)), refusals[response.StatusCode]}
	}
}

// A refusal has the signer's own words. Its kind may be nil.
type refusal struct {
	text string
	kind error
}

func (r refusal) Error() string { return r.text }
func (r refusal) Unwrap() error { return r.kind }

// Identity returns the validator's key, as the TLS of the node's links to its peers takes it.
func (c *Client) Identity(lease *signer.Lease) crypto.Signer { return identity{c, lease} }

type identity struct {
	client *Client
	lease  *signer.Lease
}

func (i identity) Public() crypto.PublicKey {
	key := i.lease.Public()
	return ed25519.PublicKey(key[:])
}

func (i identity) Sign(_ io.Reader, proof []byte, _ crypto.SignerOpts) (signature []byte, err error) {
	err = i.lease.Use(func(known signer.Digests) error {
		return i.client.call(handshakesPath, handshakeCall{known, proof}, &signature)
	})
	return signature, err
}

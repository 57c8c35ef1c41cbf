package remote

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/dial"
	"harbor.example/kestrel/internal/base/statement"
)

// PollWait is short so that a reader soon notices a link that died in silence.
const PollWait = 5 * time.Second

// A Client calls one anchor, at any of its members. It is safe for concurrent use. A call fails once every member
// has failed it, but outlasts an election. A refusal comes back as a *api.Error. It checks no signature: pass entries
// and heads to an anchor.Log.
type Client struct {
	// Dated, if set before the first call, is told the time by the anchor's clock at each answer, rounded down to a second.
	Dated func(time.Time)
	// Retired may be replaced before the first call, by some that outlast the client.
	Retired *Retirements

	members *members
	reader  chain.Key
	known   atomic.Pointer[anchor.Keys]
}

// NewClient takes one URL, or several with commas. Its reads get the lag simulated for reader.
// A caller that is not a node passes the zero key.
func NewClient(urls string, reader chain.Key) *Client {
	return &Client{Retired: new(Retirements), members: newMembers(urls), reader: reader}
}

// Trust is dial.Trust for this client.
func (c *Client) Trust(roots *x509.CertPool) { dial.Trust(c.members.http, roots) }

// OutlastExpiry is dial.OutlastExpiry for this client.
func (c *Client) OutlastExpiry() { dial.OutlastExpiry(c.members.http) }

// Close drops the idle connections.
func (c *Client) Close() { c.members.http.CloseIdleConnections() }

// SeekLeader returns at once, and starts later calls at the leader. A node that has just started would otherwise wait on a lost first member.
func (c *Client) SeekLeader() { c.members.seekLeader(c.members.current.Load()) }

// PassOver starts later calls at the next member, for a caller that has found an answer to be false or another chain's.
func (c *Client) PassOver() { c.members.passOver(c.members.current.Load()) }

// Entries returns up to MaxPage entries from an index on. If there are none it
// waits a few seconds for one, and may still return none.
func (c *Client) Entries(ctx context.Context, from uint64) ([]anchor.Entry, error) {
	return c.entries(ctx, from, PollWait)
}

// PastEntries returns up to limit entries from an index on, without waiting.
func (c *Client) PastEntries(ctx context.Context, from uint64, limit int) ([]anchor.Entry, error) {
	page, err := c.page(ctx, fmt.Sprintf("/v1/log?from=%d&limit=%d&reader=%s", from, limit, c.reader))
	return page.Entries, err
}

// AllEntries returns the log as far as this reader can see it, without waiting.
func (c *Client) AllEntries(ctx context.Context) (all []anchor.Entry, err error) {
	for {
		entries, err := c.entries(ctx, uint64(len(all)), 0)
		if all = append(all, entries...); err != nil || len(entries) < MaxPage {
			return all, err
		}
	}
}

func (c *Client) entries(ctx context.Context, from uint64, wait time.Duration) ([]anchor.Entry, error) {
	page, err := c.page(ctx, fmt.Sprintf("/v1/log?from=%d&wait=%s&reader=%s", from, wait, c.reader))
	return page.Entries, err
}

func (c *Client) page(ctx context.Context, path string) (page Page, err error) {
	err = c.do(ctx, call{path: path, timeout: 2 * PollWait, cbor: true}, &page)
	return page, err
}

// Head asks for a fresh head. It takes as long as the reader's simulated lag,
// so only ctx can tell it when to give up on a connection that died in silence.
func (c *Client) Head(ctx context.Context, challenge chain.Hash) (head anchor.Head, err error) {
	path := fmt.Sprintf("/v1/head?challenge=%s&reader=%s", challenge, c.reader)
	err = c.do(ctx, call{path: path, timeout: MaxLag + TransferTimeout}, &head)
	return head, err
}

// FirstProof returns the entry of the first accepted proof that reaches both a height and a batch's seq.
func (c *Client) FirstProof(ctx context.Context, height chain.Height, seq uint64) (entry anchor.Entry, err error) {
	err = c.do(ctx, call{path: fmt.Sprintf("/v1/first-proof?height=%d&seq=%d", height, seq), lookUp: true}, &entry)
	return entry, err
}

// Terms asks which certificates count now.
func (c *Client) Terms(ctx context.Context, q anchor.Question) (*anchor.Terms, error) {
	path := fmt.Sprintf("/v1/terms?challenge=%s&cursor=%d&since=%d", q.Challenge, q.Cursor, q.Since.Len)
	if q.Set != nil {
		path += "&have=" + q.Set.Hash().String()
	}
	terms := new(anchor.Terms)
	return terms, c.do(ctx, call{path: path}, terms)
}

// Prove sends a run of commit certificates. Nil means that they are good, and anchored once a quorum has their notice.
func (c *Client) Prove(ctx context.Context, run []chain.Certificate, custodians ...anchor.Custodian) error {
	return c.do(ctx, call{method: http.MethodPost, path: "/v1/proofs", body: proofBody(run, custodians), cbor: true}, new(Checkpoint))
}

// ProveAs is Prove under a key's name. A validator's proof waits behind no outsider's.
func (c *Client) ProveAs(ctx context.Context, chainID chain.Hash, prover statement.Signer, run []chain.Certificate, custodians ...anchor.Custodian) error {
	voucher := func(body []byte) string { return Vouch(chainID, prover, body) }
	return c.do(ctx, call{method: http.MethodPost, path: "/v1/proofs", body: proofBody(run, custodians), cbor: true, voucher: voucher}, new(Checkpoint))
}

// Admit returns a joiner's token. It takes the operator's.
func (c *Client) Admit(ctx context.Context, token string, grant Grant) (string, error) {
	granted, err := c.Grant(ctx, token, grant)
	return granted.Token, err
}

// Grant is Admit with the anchor's whole answer. It may be repeated.
func (c *Client) Grant(ctx context.Context, token string, grant Grant) (granted Granted, err error) {
	err = c.do(ctx, call{method: http.MethodPost, path: "/v1/tokens", token: token, body: grant}, &granted)
	return granted, err
}

// Candidates returns the coming set and the first key outside it. It takes the operator's token.
func (c *Client) Candidates(ctx context.Context, token string) (all []Candidate, err error) {
	err = c.do(ctx, call{path: "/v1/candidates", token: token}, &all)
	return all, err
}

// Request posts a node's signed request.
func (c *Client) Request(ctx context.Context, r anchor.Request) error {
	return c.do(ctx, call{method: http.MethodPost, path: "/v1/requests", body: r}, new(struct{}))
}

// Registration looks up a posted registration and its deadline.
func (c *Client) Registration(ctx context.Context, seq uint64) (record Record, err error) {
	err = c.do(ctx, call{path: fmt.Sprintf("/v1/registrations/%d", seq), lookUp: true}, &record)
	return record, err
}

// NextNonce returns the nonce for a key's next registration.
func (c *Client) NextNonce(ctx context.Context, key chain.Key) (uint64, error) {
	standing, err := c.Standing(ctx, key)
	return standing.NextNonce, err
}

// Standing returns where a key's registrations have left it.
func (c *Client) Standing(ctx context.Context, key chain.Key) (anchor.Standing, error) {
	record, err := c.Key(ctx, key)
	return record.Standing, err
}

// Key returns all that the anchor knows of a key.
func (c *Client) Key(ctx context.Context, key chain.Key) (record KeyRecord, err error) {
	err = c.do(ctx, call{path: "/v1/keys/" + key.String()}, &record)
	return record, err
}

// Status returns the anchor's unsigned account of its log. A member that has no leader gives its own, which may be
// old, so that counts only if no other member has one.
func (c *Client) Status(ctx context.Context) (status Status, err error) {
	if err := c.do(ctx, call{path: "/v1/status"}, &status); err != nil {
		return status, err
	}
	for tried := 1; tried < len(c.members.all) && !status.isLeaders(); tried++ {
		var other Status
		if c.PassOver(); c.do(ctx, call{path: "/v1/status"}, &other) == nil && other.isLeaders() {
			status = other
		}
	}
	return status, nil
}

func (s *Status) isLeaders() bool { return s.Group == nil || s.Group.Leader != "" }

// SetFaults replaces all simulated faults.
func (c *Client) SetFaults(ctx context.Context, token string, faults Faults) error {
	return c.do(ctx, call{method: http.MethodPut, path: "/v1/faults", token: token, body: faults}, new(Faults))
}

package remote

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/codec"
)

const (
	// PollWait is short so that a reader soon notices a link that died in silence.
	PollWait = 5 * time.Second
	// dialTimeout ends a dial before the kernel has backed off to one SYN a minute.
	// It bounds the TLS handshake too, which net/http does not end with its request.
	dialTimeout = 5 * time.Second
)

// A Client calls one anchor. It is safe for concurrent use and never retries.
// A refusal comes back as a *api.Error. It checks no signature: pass entries
// and heads to an anchor.Log.
type Client struct {
	// Dated, if set before the first call, is told the time by the anchor's clock at each answer, rounded down to a second.
	Dated func(time.Time)

	url    string
	reader chain.Key
	http   *http.Client
}

// NewClient returns a client whose reads get the lag simulated for reader.
// A caller that is not a node passes the zero key.
func NewClient(url string, reader chain.Key) *Client {
	return &Client{url: strings.TrimRight(strings.TrimSpace(url), "/"), reader: reader, http: &http.Client{
		Transport: &http.Transport{
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSHandshakeTimeout: dialTimeout,
			MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute, DisableCompression: true,
		},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

// Close drops the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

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
	err = c.do(ctx, call{path: fmt.Sprintf("/v1/first-proof?height=%d&seq=%d", height, seq)}, &entry)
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
func (c *Client) ProveAs(ctx context.Context, chainID chain.Hash, prover chain.Signer, run []chain.Certificate, custodians ...anchor.Custodian) error {
	voucher := func(body []byte) string { return Vouch(chainID, prover, body) }
	return c.do(ctx, call{method: http.MethodPost, path: "/v1/proofs", body: proofBody(run, custodians), cbor: true, voucher: voucher}, new(Checkpoint))
}

// Register posts a signed registration.
func (c *Client) Register(ctx context.Context, r chain.Registration, token string) (posted Posted, err error) {
	err = c.do(ctx, call{method: http.MethodPost, path: "/v1/registrations", token: token, body: r}, &posted)
	return posted, err
}

// RegisterAll posts any number of registrations in order. After an error, the
// replies cover those that are known to have been judged.
func (c *Client) RegisterAll(ctx context.Context, registrations []chain.Registration, token string) (all []Reply, err error) {
	for part := range slices.Chunk(registrations, MaxRegistrations) {
		var replies []Reply
		if err := c.do(ctx, call{method: http.MethodPost, path: "/v1/registrations", token: token, body: part}, &replies); err != nil {
			return all, err
		}
		all = append(all, replies...)
	}
	return all, nil
}

// Admit returns a joiner's token. It takes the operator's.
func (c *Client) Admit(ctx context.Context, token string, grant Grant) (string, error) {
	var granted Granted
	err := c.do(ctx, call{method: http.MethodPost, path: "/v1/tokens", token: token, body: grant}, &granted)
	return granted.Token, err
}

// Remove takes a key's stake, and bars it for good. It takes the operator's token.
func (c *Client) Remove(ctx context.Context, token string, key chain.Key) (posted Posted, err error) {
	err = c.do(ctx, call{method: http.MethodPost, path: "/v1/removals", token: token, body: Removal{key}}, &posted)
	return posted, err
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
	err = c.do(ctx, call{path: fmt.Sprintf("/v1/registrations/%d", seq)}, &record)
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

// Status returns the anchor's unsigned account of its log.
func (c *Client) Status(ctx context.Context) (status Status, err error) {
	err = c.do(ctx, call{path: "/v1/status"}, &status)
	return status, err
}

// SetFaults replaces all simulated faults.
func (c *Client) SetFaults(ctx context.Context, token string, faults Faults) error {
	return c.do(ctx, call{method: http.MethodPut, path: "/v1/faults", token: token, body: faults}, new(Faults))
}

// A call is a GET in JSON, unless it says otherwise.
type call struct {
	method, path, token string
	body                any
	// encoded is a body that is sent as it is.
	encoded []byte
	cbor    bool
	// timeout limits the wait for the answer, and then each silence within it. It is TransferTimeout by default.
	timeout time.Duration
	voucher func(body []byte) string
}

func (c *Client) do(ctx context.Context, call call, into any) error {
	if call.timeout == 0 {
		call.timeout = TransferTimeout
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(call.timeout, func() { cancel(context.DeadlineExceeded) })
	defer silence.Stop()
	request, err := call.request(ctx, c.url)
	if err == nil {
		err = c.exchange(request, func() { silence.Reset(call.timeout) }, into)
	}
	if err != nil {
		return fmt.Errorf("anchor %s: %w", api.Redact(c.url), api.WithoutURL(err))
	}
	return nil
}

func (c *call) request(ctx context.Context, url string) (request *http.Request, err error) {
	body := c.encoded
	mediaType := JSONType
	if c.cbor {
		mediaType = CBORType
	}
	if c.body != nil && c.cbor {
		body = codec.Encode(c.body)
	} else if c.body != nil {
		if body, err = json.Marshal(c.body); err != nil {
			return nil, err
		}
	}
	if request, err = http.NewRequestWithContext(ctx, c.method, url+c.path, bytes.NewReader(body)); err != nil {
		return nil, err
	}
	request.Header.Set("Accept", mediaType)
	request.Header.Set("Content-Type", mediaType)
	if c.voucher != nil {
		request.Header.Set(ProverHeader, c.voucher(body))
	}
	if token := strings.TrimSpace(c.token); token != "" && request.URL.User != nil {
		request.Header.Set(TokenHeader, token)
	} else if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	return request, nil
}

// heard is called for each piece of a body.
type heard func()

func (h heard) Write(piece []byte) (int, error) {
	h()
	return len(piece), nil
}

func (c *Client) exchange(request *http.Request, progress heard, into any) error {
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && c.Dated != nil {
		c.Dated(date)
	}
	body, err := io.ReadAll(io.TeeReader(io.LimitReader(response.Body, MaxPageBytes), progress))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		var failure api.Failure
		if json.Unmarshal(body, &failure) == nil && failure.Error != nil {
			return failure.Error
		}
		return errors.New("it answered " + response.Status)
	}
	if response.Header.Get("Content-Type") == CBORType {
		return codec.Decode(body, into)
	}
	return json.Unmarshal(body, into)
}

package remote

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/base/ask"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/dial"
)

// rulings are the refusals that no other member would mend. Any other may be one member's trouble, or its gateway's.
var rulings = []api.Code{
	api.CodeBadRequest, api.CodeTooLarge, api.CodeGone, api.CodeUnauthorized, api.CodeBadRegistration, api.CodeWrongNonce,
	api.CodeBadProof, api.CodeWrongFork, api.CodeProofsHeld, api.CodeOtherHistory, api.CodeAheadOfLog,
	api.CodeBadDeposit, api.CodeDepositConflict, api.CodeDepositTooOld, api.CodeEscrowClosed, api.CodeChainClosed,
}

// IsRuling reports that a refusal is one of those.
func IsRuling(code api.Code) bool { return slices.Contains(rulings, code) }

// inClear is the client's own refusal to send a call.
type inClear struct{ error }

func (e inClear) Unwrap() error { return e.error }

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
	// lookUp makes not_found a ruling. To any other call, only a gateway says that.
	lookUp bool
	// once keeps it to one member, for a call that a second copy would spoil.
	once bool
	// copies counts the attempts that got a connection.
	copies *atomic.Int32
}

func (c *Client) do(ctx context.Context, call call, into any) error {
	_, err := c.send(ctx, call, into)
	return err
}

// send also counts the copies of the call that may have reached the anchor.
func (c *Client) send(ctx context.Context, call call, into any) (copies int, err error) {
	if err := call.encode(); err != nil {
		return 0, err
	}
	call.token, call.copies = strings.TrimSpace(call.token), new(atomic.Int32)
	target := reflect.ValueOf(into).Elem()
	try := func(ctx context.Context, m *member) (any, error) {
		if err := c.vet(ctx, m); err != nil {
			return nil, err
		}
		own := reflect.New(target.Type()).Interface() // attempts run side by side
		if call.isSigned() {
			return own, c.attemptSigned(ctx, m, call, own)
		}
		return own, c.attempt(ctx, m, &call, own)
	}
	var answer any
	if m := c.members.current.Load(); call.once {
		if answer, err = try(ctx, m); !settles(err) {
			c.members.passOver(m)
		}
		err = c.members.explain(map[*member]error{m: err})
	} else {
		answer, err = c.members.sweep(ctx, try)
	}
	if err == nil {
		target.Set(reflect.ValueOf(answer).Elem())
	}
	return int(call.copies.Load()), err
}

func (c *Client) attempt(ctx context.Context, m *member, call *call, into any) error {
	timeout := cmp.Or(call.timeout, TransferTimeout)
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	defer silence.Stop()
	if call.copies != nil {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { call.copies.Add(1) }})
	}
	request, err := call.request(ctx, m.url)
	if err != nil {
		return api.WithoutURL(err)
	}
	do := c.members.http.Do
	if c.members.shareURLs.Load() && !call.once && call.token == "" { // a copy of a signed call would find its challenge spent
		do = c.members.doCopying
	}
	answer, err := exchange(do, request, func() { silence.Reset(timeout); m.hear() })
	if errors.Is(err, dial.ErrInClear) { // no caller should try that URL again
		return inClear{api.Refuse(api.CodeUnauthorized, "%v", api.WithoutURL(err))}
	} else if err != nil {
		return api.WithoutURL(err)
	}
	c.members.noteSize(answer.header)
	if answer.header.Get(RoleHeader) == "follower" {
		c.members.seekLeader(m)
	}
	err = answer.read(into)
	refusal, refused := errors.AsType[*api.Error](err)
	if refused && strings.HasPrefix(answer.header.Get("WWW-Authenticate"), "Basic") {
		err = lockedOut{err}
	} else if refused && (IsRuling(refusal.Code) || (call.lookUp && refusal.Code == api.CodeNotFound)) {
		err = ruling{err}
	}
	// A gateway's own page has the gateway's time.
	if date, bad := http.ParseTime(answer.header.Get("Date")); bad == nil && c.Dated != nil && (settles(err) || (refused && refusal.Temporary())) {
		c.Dated(date)
	}
	return err
}

func (c *call) encode() (err error) {
	if c.body != nil && c.cbor {
		c.encoded = codec.Encode(c.body)
	} else if c.body != nil {
		c.encoded, err = json.Marshal(c.body)
	}
	return err
}

func (c *call) request(ctx context.Context, url string) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, c.method, url+c.path, bytes.NewReader(c.encoded))
	if err != nil {
		return nil, err
	}
	mediaType := JSONType
	if c.cbor {
		mediaType = CBORType
	}
	ask.WantDigest(request)
	request.Header.Set("Accept", mediaType)
	request.Header.Set("Content-Type", mediaType)
	if c.voucher != nil {
		request.Header.Set(ProverHeader, c.voucher(c.encoded))
	}
	if c.token != "" && request.URL.User != nil {
		request.Header.Set(TokenHeader, strings.TrimPrefix(c.token, Bearer))
	} else if c.token != "" {
		request.Header.Set("Authorization", c.token)
	}
	return request, nil
}

// heard is called for each piece of a body.
type heard func()

func (h heard) Write(piece []byte) (int, error) {
	h()
	return len(piece), nil
}

// A response is an answer that has been read whole.
type response struct {
	status int
	header http.Header
	body   []byte
}

func exchange(do func(*http.Request) (*http.Response, error), request *http.Request, progress heard) (response, error) {
	answer, err := do(request)
	if err != nil {
		return response{}, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(io.TeeReader(io.LimitReader(answer.Body, MaxPageBytes), progress))
	return response{answer.StatusCode, answer.Header, body}, err
}

func (r response) read(into any) error {
	if r.status != http.StatusOK {
		var failure api.Failure
		if json.Unmarshal(r.body, &failure) == nil && failure.Error != nil && failure.Error.Code != "" {
			return failure.Error
		}
		return ask.Status(r.status)
	}
	if r.header.Get("Content-Type") == CBORType {
		return codec.Decode(r.body, into)
	}
	return cmp.Or(ask.Decode(r.body, into), ask.CheckDigest(r.header, r.body))
}

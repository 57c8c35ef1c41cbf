package recorder

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"harbor.example/audit/record"
)

const callTimeout = 4 * time.Second

var client = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 2 * surveyors}}

// statuses has the HTTP status of each code that a node may refuse with.
var statuses = map[string]int{
	"bad_request": 400, "malformed_payment": 400, "bad_signature": 400, "not_found": 404, "method_not_allowed": 405,
	"nonce_used": 409, "no_proof": 409, "gone": 410, "too_large": 413, "wrong_chain": 421,
	"unknown_sender": 422, "bad_payee": 422, "expired": 422, "expiry_too_far": 422, "nonce_too_far": 422,
	"key_converted": 409, "order_closed": 409, "needs_conversion": 422, "dated_ahead": 422, "refused": 422,
	"overloaded": 429, "not_ready": 503, record.CutOffCode: 503,
}

// refusal is the error in an answer.
type refusal struct {
	record.Advice
	Code, Message string
	Refusal       string
	status        int
	retryAfter    string
}

func (r *refusal) temporary() bool {
	return r.status == http.StatusTooManyRequests || r.status == http.StatusServiceUnavailable
}

// answered says whether a call ended in a way that trying again would not change.
func answered(err error) bool {
	refused, ok := errors.AsType[*refusal](err)
	return err == nil || ok && !refused.temporary()
}

func (r *refusal) Error() string { return r.Code + ": " + r.Message }

// codeOf is the code of a refusal, and empty if no answer came.
func codeOf(err error) string {
	if refused, ok := errors.AsType[*refusal](err); ok {
		return refused.Code
	}
	return ""
}

// ask makes one call of a node's API: a POST if there is a body.
func (r *Recorder) ask(ctx context.Context, node int, path string, body, answer any) (record.Call, error) {
	method := http.MethodGet
	if body != nil {
		method = http.MethodPost
	}
	call := record.Call{Node: node, Asked: record.Now()}
	if r.Lies(node) {
		call.Answered = call.Asked
		return call, errLiar
	}
	header, err := r.call(ctx, method, r.Net.Nodes[node].API+path, "", body, answer)
	call.Answered = record.Now()
	if header != nil {
		call.Covers = r.covers(node, path, header.Get("Kestrel-Covers"))
	}
	if refused, ok := errors.AsType[*refusal](err); ok && (statuses[refused.Code] != refused.status || refused.temporary() && refused.retryAfter == "") {
		r.Surprise("node %d refused %s with %d, Retry-After %q and %v", node, path, refused.status, refused.retryAfter, refused)
	}
	return call, err
}

func (r *Recorder) covers(node int, path, header string) *record.Covers {
	var c record.Covers
	var chain string
	_, err := fmt.Sscanf(header, "chain=%s fork=%d first=%d final=%d height=%d cut_off=%t", &chain, &c.Fork, &c.First, &c.Final, &c.Height, new(bool))
	if err != nil || chain != r.Chain.String() {
		r.Surprise("node %d answered %s with Kestrel-Covers %q", node, path, header)
		return nil
	}
	return &c
}

// binaryPost is a body of payments, end to end.
type binaryPost []byte

// CBOR is a body that is encoded already.
type CBOR []byte

// call gives the answer's header if an answer came.
func (r *Recorder) call(ctx context.Context, method, url, token string, body, answer any) (header http.Header, err error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var text []byte
	contentType := "application/json"
	switch body := body.(type) {
	case nil:
	case binaryPost:
		text, contentType = body, "application/vnd.kestrel.payments"
	case CBOR:
		text, contentType = body, "application/cbor"
	default:
		if text, err = json.Marshal(body); err != nil {
			return nil, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", contentType)
	request.Header.Set("Kestrel-Chain", r.Chain.String())
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if text, err = io.ReadAll(response.Body); err != nil {
		return nil, err
	}
	return response.Header, r.decode(request, response, text, answer)
}

func (r *Recorder) decode(request *http.Request, response *http.Response, text []byte, answer any) (err error) {
	failure := struct{ Error refusal }{refusal{status: response.StatusCode, retryAfter: response.Header.Get("Retry-After")}}
	if response.StatusCode != http.StatusOK {
		answer = &failure
	} else if answer == nil {
		return nil
	}
	if err = json.Unmarshal(text, answer); err != nil || response.StatusCode == http.StatusInternalServerError {
		r.Surprise("%s %s gave %d: %.300q", request.Method, request.URL, response.StatusCode, text)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", request.URL, err)
	}
	if response.StatusCode != http.StatusOK {
		return &failure.Error
	}
	return nil
}

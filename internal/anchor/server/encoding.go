package server

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/anchor/signedcall"
	"harbor.example/kestrel/internal/base/ask"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/intake"
)

// statusOf adds the anchor's own codes to api.StatusOf.
var statusOf = map[api.Code]int{
	api.CodeWrongNonce:      http.StatusConflict,
	signedcall.CodeStale:    http.StatusConflict,
	api.CodeWrongFork:       http.StatusConflict,
	api.CodeOtherHistory:    http.StatusConflict,
	api.CodeAheadOfLog:      http.StatusConflict,
	api.CodeBadRegistration: http.StatusUnprocessableEntity,
	api.CodeDepositConflict: http.StatusConflict,
	api.CodeDepositTooOld:   http.StatusGone,
	api.CodeEscrowClosed:    http.StatusConflict,
	api.CodeChainOpen:       http.StatusConflict,
	api.CodeBadWithdrawal:   http.StatusUnprocessableEntity,
	api.CodeBadDeposit:      http.StatusUnprocessableEntity,
	api.CodeBadProof:        http.StatusUnprocessableEntity,
	api.CodeProofsHeld:      http.StatusServiceUnavailable,
}

// refusalOf takes any error but a refusal to mean that the anchor is going down.
func refusalOf(err error) *api.Error {
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return refusal
	}
	return api.Refuse(api.CodeNotReady, "%v", err)
}

func writeError(w http.ResponseWriter, err error) {
	refusal := refusalOf(err)
	if refusal.Code == api.CodeUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	beginAnswer(w)
	refusal.Send(w, cmp.Or(statusOf[refusal.Code], api.StatusOf[refusal.Code]))
}

// beginAnswer starts the write deadline. The server has none of its own: a long
// poll would outlast it, and net/http does not promise to extend one that has passed.
func beginAnswer(w http.ResponseWriter) {
	extendDeadline(w)
	w.Header().Set("Cache-Control", "no-store")
	w.Header().Set("X-Content-Type-Options", "nosniff")
}

func extendDeadline(w http.ResponseWriter) {
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(remote.TransferTimeout))
}

// pieceBytes is how much a reader must take within each deadline, so that a large summary passes a thin link.
const pieceBytes = 64 << 10

func write(w http.ResponseWriter, r *http.Request, value any) {
	beginAnswer(w)
	if r.Header.Get("Accept") == remote.CBORType {
		w.Header().Set("Content-Type", remote.CBORType)
		for piece := range slices.Chunk(codec.Encode(value), pieceBytes) {
			extendDeadline(w)
			if _, err := w.Write(piece); err != nil {
				break
			}
		}
		return
	}
	w.Header().Set("Content-Type", remote.JSONType)
	body, _ := json.Marshal(value) // answers hold nothing that JSON can't
	ask.AddDigest(w, r, body)
	_, _ = w.Write(append(body, '\n'))
}

func readBody(body io.Reader, limit int64) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(body, limit+1))
	if refusal, ok := errors.AsType[*api.Error](err); ok {
		return nil, refusal
	} else if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "read the body: %v", err)
	}
	if int64(len(data)) > limit {
		return nil, api.Refuse(api.CodeTooLarge, "body is over the limit of %d bytes", limit)
	}
	return data, nil
}

// decodeJSON reads exactly one value, and refuses fields that it doesn't know.
func readJSON(r *http.Request, limit int64, what string, into any) error {
	body, err := readBody(r.Body, limit)
	if err != nil {
		return err
	}
	if err := decodeJSON(body, into); err != nil {
		return api.Refuse(api.CodeBadRequest, "malformed %s: %v", what, err)
	}
	return nil
}

func decodeJSON(data []byte, into any) error {
	data = intake.TrimJSON(data)
	if len(data) == 0 {
		return errors.New("the body is empty")
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(into); err != nil {
		return err
	}
	if decoder.InputOffset() != int64(len(data)) {
		return errors.New("text follows the JSON value")
	}
	return nil
}

// A query reads a request's parameters, and keeps the first error.
type query struct {
	request *http.Request
	err     error
}

// parse calls set with the parameter's text, if it has any.
func (q *query) parse(name string, set func(text string) error) {
	text := q.request.PathValue(name)
	if text == "" {
		text = q.request.URL.Query().Get(name)
	}
	if text == "" || q.err != nil {
		return
	}
	if err := set(strings.TrimSpace(text)); err != nil {
		q.err = api.Refuse(api.CodeBadRequest, "%s: %v", name, err)
	}
}

func (q *query) number(name string, fallback uint64) uint64 {
	q.parse(name, func(text string) (err error) {
		if fallback, err = strconv.ParseUint(text, 10, 64); err != nil {
			return fmt.Errorf("want a whole number, got %.80q", text)
		}
		return nil
	})
	return fallback
}

func (q *query) hex(name string, into interface{ UnmarshalText([]byte) error }) {
	q.parse(name, func(text string) error { return into.UnmarshalText([]byte(text)) })
}

func (q *query) challenge() (challenge chain.Hash) {
	q.hex("challenge", &challenge)
	if q.err == nil && q.request.URL.Query().Get("challenge") == "" {
		q.err = api.Refuse(api.CodeBadRequest, "challenge is missing; want 64 random hex digits")
	}
	return challenge
}

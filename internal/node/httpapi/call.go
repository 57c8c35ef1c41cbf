package httpapi

import (
	"encoding"
	"encoding/json"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/ask"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/internal/payments/history"
	"harbor.example/kestrel/keys"
)

const jsonType = "application/json"

// smallAnswer is the most that goes out in one write, and so holds no memory for a slow reader.
const smallAnswer = 16 << 10

// A reader has writeTimeout for each bytesPerTimeout of an answer. A slow one still gives way when downloads run short.
const bytesPerTimeout = 1 << 20

// A call is one request and its answer.
type call struct {
	w          http.ResponseWriter
	r          *http.Request
	client     intake.Client
	lane       *lane
	downloads  *intake.Quota
	parameters url.Values
	status     int
	// server is nil for a call that is refused before it is routed. seen is the chain just before the call last looked.
	backend *backend
	seen    history.Chain
	// repeats says that the call is in whenSteady.
	repeats bool
	// patience is how long it may wait for a worker, if that is over maxQueued.
	patience time.Duration
}

// work runs f as one of the lane's few workers. It must not wait on the client.
func (c *call) work(f func() error) error { return c.workIn(c.lane, f) }

func (c *call) workIn(l *lane, f func() error) error {
	return l.workWithin(c.r.Context(), c.client, max(maxQueued, c.patience), f)
}

// answer works out a value and sends it as JSON.
func (c *call) answer(compute func() (any, error)) error {
	var body []byte
	err := c.work(func() error {
		value, err := compute()
		if page, isPage := value.(api.AccountHistory); err == nil && isPage {
			c.seen.FirstHeight = max(c.seen.FirstHeight, page.FromHeight)
			body, err = page.JSON()
		} else if err == nil {
			body, err = json.Marshal(value)
		}
		return err
	})
	if err == nil && c.repeats {
		err = c.checkSteady()
	}
	if err != nil {
		return err
	}
	ask.AddDigest(c.w, c.r, body)
	return c.send(jsonType, append(body, '\n'))
}

func (c *call) send(contentType string, body []byte) error {
	if len(body) > smallAnswer {
		hold, err := c.downloads.Take(c.client, len(body))
		if err != nil {
			return err
		}
		defer hold.Release()
	}
	if pieces := len(body) / bytesPerTimeout; pieces > 0 && c.r.Context().Err() == nil {
		_ = http.NewResponseController(c.w).SetWriteDeadline(time.Now().Add(time.Duration(pieces+1) * writeTimeout)) // fails only if the write will
	}
	c.tellCoverage()
	c.w.Header().Set("Content-Type", contentType)
	if c.r.ProtoMajor == 1 { // over HTTP/2 the stream ends in a frame of its own, for which HAProxy would hold back an answer with a length
		c.w.Header().Set("Content-Length", strconv.Itoa(len(body)))
	}
	c.w.WriteHeader(c.status)
	_, _ = c.w.Write(body) // a client that left needs no telling
	return nil
}

func parseParameter(name, text string, into encoding.TextUnmarshaler) error {
	if err := into.UnmarshalText([]byte(text)); err != nil {
		return api.Refuse(api.CodeBadRequest, "%s: %v", name, err)
	}
	return nil
}

func (c *call) pathValue(name string, into encoding.TextUnmarshaler) error {
	return parseParameter(name, c.r.PathValue(name), into)
}

// address reads the path's. One with a wrong checksum is refused, since it would pass for an empty account.
func (c *call) address(into *chain.Key) error { return c.pathValue("address", (*keys.Address)(into)) }

func (c *call) query(name string) string { return strings.TrimSpace(c.parameters.Get(name)) }

// choice returns a query parameter that is one of two words, or empty.
func (c *call) choice(name string, words ...string) (string, error) {
	word := strings.ToLower(c.query(name))
	if word != "" && !slices.Contains(words, word) {
		return "", api.Refuse(api.CodeBadRequest, "%s must be %s, not %.40q", name, strings.Join(words, " or "), word)
	}
	return word, nil
}

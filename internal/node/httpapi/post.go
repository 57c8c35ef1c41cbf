package httpapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"slices"
	"strconv"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/intake"
	"harbor.example/kestrel/keys"
)

const (
	// maxBody holds a full array even if it is indented.
	maxBody = 1 << 20
	// trustedLength is how much room a body gets on its header's word, before any of it has come.
	trustedLength = 1 << 10
)

// A post is the payments in a body. One that could not be read has its outcome already.
type post struct {
	payments []chain.Payment
	outcomes []api.Outcome
	// single says that the body is one JSON object.
	single bool
	// answer encodes the outcomes in the form that suits the body's.
	answer func([]api.Outcome) ([]byte, error)
	// encoded and refusal are what it last gave.
	encoded []byte
	refusal error
}

func (p *post) encode() { p.encoded, p.refusal = p.answer(p.outcomes) }

func newPost(payments int, answer func([]api.Outcome) ([]byte, error)) *post {
	return &post{payments: make([]chain.Payment, payments), outcomes: make([]api.Outcome, payments), answer: answer}
}

func readBody(from io.Reader, declared int64) ([]byte, error) {
	body := bytes.NewBuffer(make([]byte, 0, min(max(declared, 0), trustedLength)+bytes.MinRead))
	_, err := body.ReadFrom(from)
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return nil, api.Refuse(api.CodeTooLarge, "the body is over %d bytes; send at most %d payments at a time as JSON, or %d in binary, and fewer transactions",
			maxBody, api.MaxPayments, api.MaxBulkPayments)
	}
	if _, refused := errors.AsType[*api.Error](err); err != nil && !refused {
		return nil, api.Refuse(api.CodeBadRequest, "the body was cut short, or took over %s to arrive", readTimeout)
	}
	return body.Bytes(), err
}

// A bodyForm is how a call takes plain payments, or transactions.
type bodyForm struct {
	name, binaryType string
	parseBinary      func([]byte) (*post, error)
	parseOne         func(into *chain.Payment, text []byte) error
}

var plainForm = bodyForm{"payment", api.BulkType, parseBulk, func(p *chain.Payment, text []byte) error { return p.ReadPosted(text, keys.ReadAddress) }}

// parse takes any body as JSON unless it says that it is binary, since tools label JSON in many ways.
func (f bodyForm) parse(contentType string, body []byte) (*post, error) {
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType == f.binaryType {
		return f.parseBinary(body)
	}
	return f.parseJSON(intake.TrimJSON(body))
}

func malformed(cause error) *api.Error {
	if cause == nil {
		return nil
	}
	return api.Refuse(api.CodeMalformedPayment, "%v", cause)
}

// answerBulk adds the receipts by hand, since encoding/json would read each one again.
func answerBulk(outcomes []api.Outcome) ([]byte, error) {
	rest := api.NewBulkAnswer(outcomes)
	known := rest.Known
	rest.Known = nil
	answer, err := json.Marshal(rest)
	if err != nil || len(known) == 0 {
		return answer, err
	}
	answer = append(slices.Grow(answer[:len(answer)-1], 300*len(known)), `,"known":[`...)
	for i := range known {
		answer = strconv.AppendInt(append(answer, `{"place":`...), int64(known[i].Place), 10)
		answer = append(known[i].Receipt.AppendJSON(append(answer, `,"receipt":`...)), "},"...)
	}
	return append(answer[:len(answer)-1], "]}"...), nil
}

func parseBulk(body []byte) (*post, error) {
	count := len(body) / chain.PaymentSize
	switch {
	case len(body)%chain.PaymentSize != 0:
		return nil, api.Refuse(api.CodeMalformedPayment, "a binary body is payments of %d bytes each, but this one has %d bytes", chain.PaymentSize, len(body))
	case count > api.MaxBulkPayments:
		return nil, api.Refuse(api.CodeTooLarge, "a binary body may hold at most %d payments", api.MaxBulkPayments)
	}
	p := newPost(count, answerBulk)
	for i := range p.payments {
		p.payments[i].Decode(body[i*chain.PaymentSize:])
	}
	return p, nil
}

func (f bodyForm) parseJSON(body []byte) (*post, error) {
	if !json.Valid(body) {
		return nil, api.Refuse(api.CodeMalformedPayment, "the body must be a %s or an array of them, as JSON in UTF-8: %v",
			f.name, json.Unmarshal(body, new(json.RawMessage)))
	}
	texts, answer := []json.RawMessage{body}, answerOne
	if body[0] == '[' {
		// An array of fixed size passes over the rest, however many there are.
		elements := new([api.MaxPayments + 1]json.RawMessage)
		_ = json.Unmarshal(body, elements) // it is a valid array
		count := slices.IndexFunc(elements[:], func(text json.RawMessage) bool { return text == nil })
		if count < 0 {
			return nil, api.Refuse(api.CodeTooLarge, "an array may hold at most %d %ss", api.MaxPayments, f.name)
		}
		texts, answer = elements[:count], answerEach
	}
	p := newPost(len(texts), answer)
	p.single = body[0] != '['
	for i, text := range texts {
		p.outcomes[i].Error = malformed(f.parseOne(&p.payments[i], text))
	}
	return p, nil
}

func answerOne(outcomes []api.Outcome) ([]byte, error) {
	if outcomes[0].Error != nil {
		return nil, outcomes[0].Error
	}
	return outcomes[0].AppendJSON(nil), nil
}

func answerEach(outcomes []api.Outcome) ([]byte, error) {
	answer := append(make([]byte, 0, 96*len(outcomes)+3), '[')
	for i := range outcomes {
		if i > 0 {
			answer = append(answer, ',')
		}
		answer = outcomes[i].AppendJSON(answer)
	}
	return append(answer, ']'), nil
}

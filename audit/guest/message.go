package guest

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"

	"harbor.example/audit/spec"
)

// ErrMalformed marks a message that is not as docs/wire.md says.
var ErrMalformed = errors.New("malformed message")

// Message is the signed part of what a node sent.
type Message struct {
	Votes    []spec.Vote    `json:"votes"`
	Proposal *spec.Proposal `json:"proposal"`
	Status   struct {
		Fork    uint64          `json:"fork"`
		Entries int             `json:"entries"`
		Custody *spec.Custodian `json:"custody"` // with no key, since it is the sender's
	} `json:"status"`
	// Certificates are gathered from anywhere in the message.
	Certificates []spec.Certificate `json:"certificates"`
}

// wantCommits is the CBOR of {want: {kind: 2, from: from}}.
func wantCommits(from uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte("\xa1\x64want\xa2\x64kind\x02\x64from\x1b"), from)
}

func parse(data []byte) (m Message, err error) {
	item, _, err := decode(data, 0)
	fields, ok := item.(map[string]any)
	if err != nil || !ok {
		return m, errors.Join(fmt.Errorf("%w: not a CBOR map", ErrMalformed), err)
	}
	text, err := json.Marshal(map[string]any{
		"votes": fields["votes"], "proposal": fields["proposal"], "status": fields["status"], "certificates": certificates(fields),
	})
	if err == nil {
		err = json.Unmarshal(text, &m)
	}
	if err != nil {
		return m, fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return m, nil
}

func certificates(item any) (found []any) {
	switch item := item.(type) {
	case map[string]any:
		if item["signers"] != nil {
			return []any{item}
		}
		for _, field := range item {
			found = append(found, certificates(field)...)
		}
	case []any:
		for _, element := range item {
			found = append(found, certificates(element)...)
		}
	}
	return found
}

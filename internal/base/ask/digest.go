package ask

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"harbor.example/kestrel/internal/base/must"
)

// DigestHeader has, in an answer, the hash of its JSON. A request asks for that by sending the header with any value.
// It shows a faulty gateway's changes. Only TLS stops a dishonest one's.
const DigestHeader = "Kestrel-Digest"

// ErrAltered marks an answer that does not match its digest.
var ErrAltered = errors.New("its answer was changed on the way; check any gateway in between")

// WantDigest asks for one.
func WantDigest(request *http.Request) { request.Header.Set(DigestHeader, "sha-256") }

// AddDigest must come before an answer's body is written.
func AddDigest(w http.ResponseWriter, request *http.Request, body []byte) {
	if request.Header.Get(DigestHeader) != "" {
		w.Header().Set(DigestHeader, digestOf(body))
	}
}

// CheckDigest passes an answer that has none, as an earlier release's.
func CheckDigest(header http.Header, body []byte) error {
	if told := header.Get(DigestHeader); told != "" && told != digestOf(body) {
		return ErrAltered
	}
	return nil
}

// digestOf ignores spaces and the order of fields, which a sound gateway may change.
func digestOf(body []byte) string {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(body))
	if decoder.UseNumber(); decoder.Decode(&value) == nil {
		body = must.Get(json.Marshal(value))
	}
	return fmt.Sprintf("%x", sha256.Sum256(body))
}

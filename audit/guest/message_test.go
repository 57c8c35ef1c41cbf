package guest

import (
	"encoding/json"
	"testing"
)

func TestWantCommitsIsTheDocumentedMessage(t *testing.T) {
	item, rest, err := decode(wantCommits(300), 0)
	text, _ := json.Marshal(item)
	if err != nil || len(rest) > 0 || string(text) != `{"want":{"from":300,"kind":2}}` {
		t.Errorf("got %s, %d bytes left, %v", text, len(rest), err)
	}
}

func TestAReportThatInsistsYieldsItsCertificate(t *testing.T) {
	m, err := parse([]byte("\xa1\x66report\xa2\x67insists\xf5\x67orphans\x81\xa2\x65round\x03\x67signers\x81\x00"))
	if err != nil || len(m.Certificates) != 1 || m.Certificates[0].Round != 3 {
		t.Errorf("got %+v, %v", m.Certificates, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(wantCommits(1))
	f.Add([]byte("\xa1\x65votes\x81\xa2\x64fork\x07\x65value\x41\x00"))
	f.Add([]byte("\xa1\x61c\x81\xa1\x67signers\x82\x00\x20"))
	f.Fuzz(func(_ *testing.T, data []byte) { _, _ = parse(data) })
}

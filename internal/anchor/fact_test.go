package anchor_test

import (
	"errors"
	"testing"
	"time"

	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
)

// laterLog is the log of a later release's anchor: the facts, and then enough proofs for a summary.
func laterLog(c *anchortest.Chain, facts ...anchor.Fact) *anchor.Log {
	log := anchor.NewLog(c.Genesis)
	for i, e := range anchortest.NewLife(c, start).Run(time.Minute) {
		run := []anchor.Entry{e}
		if i < len(facts) {
			run = append(run, anchor.Entry{Fact: &facts[i]})
		}
		log.Seal(c.Anchor, e.Time, run)
		log.Append(run)
	}
	return log
}

func TestAnUnknownFactIsKeptUnlessItIsBinding(t *testing.T) {
	plain := func(body string) anchor.Fact { return anchor.Fact{Kind: "later", Body: []byte(body)} }
	for name, c := range map[string]struct {
		facts []anchor.Fact
		want  error
	}{
		"plain":             {[]anchor.Fact{plain("old"), plain("new")}, nil},
		"binding":           {[]anchor.Fact{{Kind: "later", Binding: true}}, anchor.ErrTooOld},
		"binding, then not": {[]anchor.Fact{{Kind: "later", Binding: true}, plain("new")}, anchor.ErrTooOld},
	} {
		keys := anchortest.New(3, 3, time.Hour)
		whole := laterLog(keys, c.facts...)
		reader, joiner := anchor.NewLog(keys.Genesis), anchor.NewLog(keys.Genesis)
		_, read := reader.Extend(verifier, whole.Entries(0, 1000))
		joined := joiner.StartFrom(whole.Summarize(keys.Anchor, tiny))
		for log, err := range map[*anchor.Log]error{reader: read, joiner: joined} {
			body, _ := log.Fact("later")
			if !errors.Is(err, c.want) || (err == nil && string(body) != "new") || (err != nil && log.Len() > 0) {
				t.Errorf("%s: got %v, the fact %q and %d entries; want %v", name, err, body, log.Len(), c.want)
			}
		}
	}
}

func TestAnEntrysSignatureCoversAllOfItsFact(t *testing.T) {
	c := anchortest.New(3, 3, time.Hour)
	signed := laterLog(c, anchor.Fact{Kind: "later", Body: []byte("body"), Binding: true}).Entries(1, 1)[0]
	must.Pass(t, signed.Verify(c.ID, c.Genesis.Anchor, verifier))
	for _, forged := range []*anchor.Fact{
		nil,
		{Kind: "later", Body: []byte("body")},
		{Kind: "later", Body: []byte("other"), Binding: true},
		{Kind: "laterb", Body: []byte("ody"), Binding: true},
	} {
		if signed.Fact = forged; signed.Verify(c.ID, c.Genesis.Anchor, verifier) == nil {
			t.Errorf("the signature also covers %+v", forged)
		}
	}
}

package anchor_test

import (
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

var secondKey, thirdKey, thiefKey = keys.TestWallet("anchor", 1), keys.TestWallet("anchor", 2), keys.TestWallet("thief", 0)

func copyOf(c *anchortest.Chain, log *anchor.Log) *anchor.Log {
	reader := anchor.NewLog(c.Genesis)
	must.Get(reader.Extend(verifier, log.Entries(0, 1000)))
	return reader
}

func sealed(log *anchor.Log, key chain.Signer, e anchor.Entry) []anchor.Entry {
	run := []anchor.Entry{e}
	log.Seal(key, log.Time(), run)
	return run
}

func TestAReaderWithTheHandoverTakesOnlyTheNewKeysWord(t *testing.T) {
	c := anchortest.New(4, 4, epoch)
	log, first := begunLog(c), c.Anchor
	c.HandOver(log, start, secondKey)
	behind := copyOf(c, log)
	proveOn(c, log)
	block, challenge, summary := log.Child(log.Checkpoint(), 0), chain.Hash{1}, log.Summarize(secondKey, tiny)
	for what, check := range map[string]func(key chain.Signer, shown []chain.Handover) error{
		"an entry": func(key chain.Signer, _ []chain.Handover) error {
			_, err := log.CheckExtension(verifier, sealed(log, key, anchor.Entry{Proof: &block}))
			return err
		},
		"a notice": func(key chain.Signer, _ []chain.Handover) error {
			return log.CheckNotice(verifier, new(log.SignNotice(key, block, start)))
		},
		"a head": func(key chain.Signer, shown []chain.Handover) error {
			head := log.SignHead(key, challenge)
			head.Handovers = shown
			return log.CheckHead(verifier, head, challenge)
		},
		"terms": func(key chain.Signer, shown []chain.Handover) error {
			terms := log.Terms(0)
			terms.Signature, terms.Handovers = key.Sign(terms.Digest(c.ID)), shown
			return terms.Check(c.ID, c.Genesis.Anchor, verifier, anchor.Question{Set: terms.Set, Handovers: log.Keys().Handovers})
		},
		"a summary": func(key chain.Signer, shown []chain.Handover) error {
			s := log.Summarize(key, tiny)
			s.Handovers = shown
			return behind.CheckSummary(verifier, s)
		},
		"a summary, for a joiner": func(key chain.Signer, shown []chain.Handover) error {
			s, joiner := log.Summarize(key, tiny), anchor.NewLog(c.Genesis)
			s.Handovers = shown
			return errors.Join(joiner.CheckSummary(verifier, s), joiner.StartFrom(s))
		},
		"a bridge": func(key chain.Signer, _ []chain.Handover) error {
			return behind.CheckBridge(verifier, summary, summary.BridgeFrom(behind.Whole(), c.ID, key))
		},
		"a waiver": func(key chain.Signer, shown []chain.Handover) error {
			w := log.SignWaiver(key, log.Hash(), log.Checkpoint(), sealed(behind, key, anchor.Entry{Renewal: true})[0], chain.Hash{})
			w.Handovers = shown
			return log.CheckWaiver(verifier, w, 0)
		},
	} {
		if err := check(secondKey, log.Keys().Handovers); err != nil {
			t.Errorf("%s by the new key: %v", what, err)
		}
		rival := []chain.Handover{chain.HandOver(c.ID, nil, first, thiefKey)}
		further := append(log.Keys().Handovers, chain.HandOver(c.ID, log.Keys().Handovers, first, thiefKey))
		if check(first, nil) == nil || check(first, log.Keys().Handovers) == nil || check(thiefKey, rival) == nil || check(thiefKey, further) == nil {
			t.Errorf("%s by the thief was taken", what)
		}
	}
}

func TestAHandoverNeedsAQuorumAndBothKeys(t *testing.T) {
	c := anchortest.New(4, 4, epoch)
	log, first := begunLog(c), c.Anchor
	takes := func(signer, from, to chain.Signer) bool {
		_, err := log.CheckExtension(verifier, sealed(log, signer, log.HandoverEntry(from, to)))
		return err == nil
	}
	id := c.Enact(log, start, chain.Settings{"anchor_key": secondKey.Public().String()}, 0)
	if takes(secondKey, first, secondKey) {
		t.Error("it was taken before its change had begun")
	}
	c.Write(log, start, anchor.RuleStep{ID: id}.Entry(anchor.RulesBegun))
	if !takes(secondKey, first, secondKey) || takes(thiefKey, first, thiefKey) || takes(first, first, secondKey) || takes(secondKey, thiefKey, secondKey) {
		t.Error("only the approved key's own entry, with the old key's consent, may be taken")
	}
	log.Append(sealed(log, secondKey, log.HandoverEntry(first, secondKey)))
	c.Anchor = secondKey
	if c.ChangeRules(log, start, chain.Settings{"anchor_key": first.Public().String()}); takes(first, secondKey, first) {
		t.Error("a retired key came back")
	}
}

func TestAMemberSignsAnOldSummaryAgainAndNeedsTheSecret(t *testing.T) {
	c := anchortest.New(4, 4, epoch)
	log, first, dir := begunLog(c), c.Anchor, disk.NewMemory()
	load := func(later ...chain.Signer) (*authority.Authority, error) {
		return authority.LoadWith(c.Genesis, keyring.New(first, later...), verifier, dir)
	}
	a := must.Get(load(secondKey, thirdKey))
	a.SetPeriod(tiny)
	proveOn(c, log)
	must.Get(a.Direct().TakeBack(log.Entries(0, 1000)))
	c.HandOver(log, log.Time(), secondKey)
	c.HandOver(log, log.Time(), thirdKey)
	must.Get(a.Direct().TakeBack(log.Entries(0, 1000)))

	for _, summary := range []*anchor.Summary{a.Summary(), must.Get(load(secondKey, thirdKey)).Summary()} {
		joiner := anchor.NewLog(c.Genesis)
		must.Pass(t, log.CheckSummary(verifier, summary), joiner.CheckSummary(verifier, summary), joiner.StartFrom(summary))
		if _, err := joiner.Extend(verifier, log.Entries(0, 1000)); err != nil || joiner.Keys().Current() != thirdKey.Public() {
			t.Errorf("a joiner got %v and the key %s", err, joiner.Keys().Current())
		}
	}
	if _, err := load(secondKey); !errors.Is(err, authority.ErrNoSecret) {
		t.Errorf("a home with no secret opened with %v", err)
	}
}

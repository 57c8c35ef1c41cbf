package receiptproof

import (
	"encoding/json"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/base/must"
)

// The shapes are those of 150 validators, 4 million accounts and a batch of 4,096 payments.
func TestALightWalletNeedsUnder100KB(t *testing.T) {
	c := anchortest.New(150, 150, time.Minute)
	log := anchor.NewLog(c.Genesis)
	log.Append(anchortest.NewLife(c, 1_800_000_000_000).Run(time.Minute))
	terms, checkpoint := log.Terms(0), log.Checkpoint()
	terms.ListValidators()
	inclusion, entry := &Inclusion{Path: make([]chain.Hash, 12)}, log.ProofOf(checkpoint.Height)
	account := chain.AccountProof{Addresses: make([]chain.Key, 16), Accounts: make([]chain.Account, 16), Path: make([]chain.Hash, 18)}
	batches := make([]chain.BatchHeader, anchor.MaxProof)
	for name, answers := range map[string][]any{
		"committed":                    {terms, Proof{Inclusion: inclusion, Batches: batches[:1], Certificate: new(c.Commit(log, checkpoint)), Parent: &checkpoint}},
		"final":                        {Proof{Inclusion: inclusion, Batches: batches[:2], Anchored: entry}},
		"final, in the longest proof":  {Proof{Inclusion: inclusion, Batches: batches, Anchored: entry}},
		"a balance, with a first call": {terms, Balance{Account: account, Anchored: entry}},
	} {
		size := len(must.Get(json.Marshal(answers)))
		if t.Logf("%s: %d bytes", name, size); size > 100_000 {
			t.Errorf("%s takes %d bytes", name, size)
		}
	}
}

package replica

import (
	"errors"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/keys"
)

func TestBatchesCheckedTogetherFailApart(t *testing.T) {
	const sound, forgedFirst, wrongBody, forgedLast = 0, 1, 2, 3
	kinds := []int{sound, forgedFirst, wrongBody, sound, forgedLast, sound}
	var run []waitingCheck
	for seq, kind := range kinds {
		var body []byte
		for i := range 3 {
			payment := chain.Payment{Nonce: uint64(3*seq + i)}
			payment.Sign(chain.Hash{}, keys.TestWallet("backlog", i))
			if (kind == forgedFirst && i == 0) || (kind == forgedLast && i == 2) {
				payment.Amount++
			}
			body = chain.AppendEntry(body, &payment, true)
		}
		header := chain.NewBatch(chain.Hash{}, chain.BatchRef{Seq: uint64(seq)}, 0, body, chain.Hash{}).Header
		if kind == wrongBody {
			body[0]++
		}
		run = append(run, waitingCheck{whole: &chain.Batch{Header: header}, body: func() ([]byte, chain.Verifier, error) { return body, nil, nil }})
	}
	for i, err := range checkTogether(chain.Hash{}, keys.Verifier{}, run, 0) {
		if (err == nil) != (kinds[i] == sound) || errors.Is(err, chain.ErrWrongBody) != (kinds[i] == wrongBody) {
			t.Errorf("batch %d of kind %d: %v", i, kinds[i], err)
		}
	}
}

package ledger

import (
	"encoding/json"
	"slices"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/payments/ledger/ledgertest"
)

func TestAccountProofs(t *testing.T) {
	for _, wallets := range []int{1, 15, 16, 100} {
		m := ledgertest.NewModel(wallets, 7, 1)
		s, root := open(t, m), m.Root()
		if _, ok := s.Prove(ledgertest.Address(-2)); ok {
			t.Fatal("proved an account that does not exist")
		}
		for _, address := range m.Order {
			proof, _ := s.Prove(address)
			if got, err := proof.Verify(root, address); err != nil || got != m.Accounts[address] {
				t.Fatalf("%d wallets: %v, %v", wallets, got, err)
			}
		}
		for name, spoil := range map[string]func(*chain.AccountProof){
			"balance":      func(p *chain.AccountProof) { p.Accounts[0].Balance++ },
			"nonce":        func(p *chain.AccountProof) { p.Accounts[0].Nonce++ },
			"owner":        func(p *chain.AccountProof) { slices.Reverse(p.Addresses) },
			"leaf":         func(p *chain.AccountProof) { p.Leaf++ },
			"total":        func(p *chain.AccountProof) { p.Total++ },
			"longer path":  func(p *chain.AccountProof) { p.Path = append(p.Path, chain.Hash{}) },
			"few accounts": func(p *chain.AccountProof) { p.Accounts = nil },
		} {
			proof, _ := s.Prove(m.Order[0])
			spoil(&proof)
			if _, err := proof.Verify(root, m.Order[0]); err == nil {
				t.Errorf("%d wallets: a proof with the wrong %s passed", wallets, name)
			}
		}
	}
}

func TestRunsOfEverySize(t *testing.T) {
	for wallets := range 200 {
		s := open(t, ledgertest.NewModel(wallets, 7, 1))
		root := s.Root()
		for _, size := range []uint64{16, 32, 128} {
			runs := Runs{Total: uint64(s.Len()), Size: size}
			data, hashes := make([][]byte, runs.Count()), make([]chain.Hash, runs.Count())
			for i := range runs.Count() {
				data[i], hashes[i] = s.Run(nil, runs, i)
			}
			for i := range runs.Count() {
				path := chain.NewMerkleTree(hashes).Path(int(i))
				if _, err := runs.Verify(root, i, data[i], path, nil); err != nil {
					t.Fatalf("%+v: %v", runs, err)
				}
				if _, err := runs.Verify(root, i^1, data[i], path, nil); err == nil {
					t.Fatalf("%+v: run %d passed as its neighbour", runs, i)
				}
			}
		}
	}
}

func FuzzAccountProof(f *testing.F) {
	m := ledgertest.NewModel(40, 7, 1)
	address, root := m.Order[17], m.Root()
	proof, _ := open(f, m).Prove(address)
	seed, _ := json.Marshal(proof)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, text []byte) {
		var proof chain.AccountProof
		if json.Unmarshal(text, &proof) != nil {
			return
		}
		if got, err := proof.Verify(root, address); err == nil && got != m.Accounts[address] {
			t.Fatalf("proved %v", got)
		}
	})
}

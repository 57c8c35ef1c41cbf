package ledger

import (
	"encoding/json"
	"fmt"
	"io"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/cores"
	"harbor.example/kestrel/keys"
)

// testWalletsLine begins an accounts file that holds a TestWallets in JSON, in place of a line for each.
const testWalletsLine = versionPrefix + "2: test wallets\n"

// TestWallets are the first Count of a family, whose keys anyone can derive.
type TestWallets struct {
	Family  string `json:"family"`
	Count   int    `json:"count"`
	Balance uint64 `json:"balance,string"`
}

// Write writes an accounts file from which ReadOpening derives the wallets.
func (t TestWallets) Write(w io.Writer) error {
	if _, err := io.WriteString(w, testWalletsLine); err != nil {
		return err
	}
	return json.NewEncoder(w).Encode(t)
}

func readTestWallets(text []byte, yield func(Wallet, error) bool) {
	var t TestWallets
	if err := json.Unmarshal(text, &t); err != nil {
		yield(Wallet{}, fmt.Errorf("accounts file, line 2: %w", err))
		return
	}
	t.Derive(yield)
}

// Derive is the Opening of the wallets. It works on all cores.
func (t TestWallets) Derive(yield func(Wallet, error) bool) {
	const chunkWallets = 1 << 15
	for chunk := range cores.Ahead((max(t.Count, 0)+chunkWallets-1)/chunkWallets, func(i int) []chain.Key {
		chunk := make([]chain.Key, min(chunkWallets, t.Count-i*chunkWallets))
		keys.TestAddresses(t.Family, i*chunkWallets, chunk)
		return chunk
	}) {
		for _, address := range chunk {
			if !yield(Wallet{address, t.Balance}, nil) {
				return
			}
		}
	}
}

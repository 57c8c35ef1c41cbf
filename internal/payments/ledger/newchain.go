package ledger

import "fmt"

// ForNewChain passes an opening through, and fails at an account that anyone
// could spend. A chain that has begun keeps its opening, whatever it holds.
func ForNewChain(opening Opening) Opening {
	return func(yield func(Wallet, error) bool) {
		for wallet, err := range opening {
			if err == nil && wallet.Address.Forgeable() {
				err = fmt.Errorf("anyone can sign for the address %s, and so spend its balance", wallet.Address)
			}
			if !yield(wallet, err) || err != nil {
				return
			}
		}
	}
}

package genesis

import (
	"fmt"
	"strings"
	"time"

	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
)

// Only a file with no name_form can be affected. Its name's bytes are in the chain ID, and that must never change.
const respelled = "the chain's name has its accents in another Unicode form, as an editor may save it"

// Respelled explains another chain ID, if only the form of the name sets the two apart. Otherwise it returns nothing.
func Respelled(g *chain.Genesis, other chain.Hash) string {
	for _, form := range []norm.Form{norm.NFC, norm.NFD} {
		twin := *g
		twin.Name = form.String(g.Name)
		if twin.Name != g.Name && twin.ChainID() == other {
			return "; in one of the two genesis files " + respelled + ", so copy the original again byte for byte"
		}
	}
	return ""
}

// Difference names what makes two chains of one genesis file.
func Difference(was, is *chain.Genesis) string {
	var changes []string
	compare := func(key string, was, is any) {
		if was != is {
			changes = append(changes, fmt.Sprintf("%s was %v and is %v", key, was, is))
		}
	}
	if was.Name != is.Name && norm.NFC.String(was.Name) == norm.NFC.String(is.Name) {
		changes = append(changes, respelled)
	} else {
		compare("name", fmt.Sprintf("%q", was.Name), fmt.Sprintf("%q", is.Name))
	}
	compare("time", time.UnixMilli(int64(was.Time)).UTC(), time.UnixMilli(int64(is.Time)).UTC())
	compare("anchor", was.Anchor, is.Anchor)
	compare("epoch", was.Epoch, is.Epoch)
	compare("block_interval", was.BlockInterval, is.BlockInterval)
	compare("fee", was.Fee, is.Fee)
	compare("fee_account", was.FeeAccount, is.FeeAccount)
	compare("max_validators", was.MaxValidators, is.MaxValidators)
	compare("max_batch", was.MaxBatch, is.MaxBatch)
	compare("order_table", was.OrderTable, is.OrderTable)
	compare("ledger_root", was.LedgerRoot, is.LedgerRoot)
	if chain.NewSet(was.Validators, len(was.Validators)).Hash() != chain.NewSet(is.Validators, len(is.Validators)).Hash() {
		changes = append(changes, "the validators' keys or stakes differ")
	}
	return strings.Join(changes, "; ")
}

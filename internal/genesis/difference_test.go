package genesis

import (
	"strings"
	"testing"

	"golang.org/x/text/unicode/norm"

	"harbor.example/kestrel/chain"
)

func TestANameSavedInAnotherFormIsNoticed(t *testing.T) {
	composed, apart := &chain.Genesis{Name: norm.NFC.String("Café")}, &chain.Genesis{Name: norm.NFD.String("Café")}
	for _, said := range []string{Respelled(composed, apart.ChainID()), Respelled(apart, composed.ChainID()), Difference(composed, apart)} {
		if !strings.Contains(said, "Unicode form") {
			t.Errorf("got %q", said)
		}
	}
	if said := Respelled(composed, (&chain.Genesis{Name: apart.Name, Fee: 1}).ChainID()); said != "" {
		t.Errorf("of another chain it says %q", said)
	}
}

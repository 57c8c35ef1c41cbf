package keys

import (
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
)

func TestMistypedAddressesAreRefused(t *testing.T) {
	slips, missedPlain := 0, 0
	for i := range 4 {
		address := TestWallet("payee", i).Public()
		printed := FormatAddress(address)
		for _, text := range []string{printed, " 0x" + printed + "\n", address.String(), strings.ToUpper(printed)} {
			if got, err := ParseAddressAsRead(text); got != address || err != nil {
				t.Fatalf("%q gave %s, %v", text, got, err)
			}
		}
		for at := range printed {
			for _, digit := range strings.ReplaceAll("0123456789abcdef", address.String()[at:at+1], "") {
				slip := printed[:at] + string(digit) + printed[at+1:]
				if _, err := ParseAddressAsRead(slip); err == nil {
					t.Errorf("%s passes for %s", slip, printed)
				}
				if _, err := ParseAddress(strings.ToLower(slip)); err == nil {
					t.Errorf("%s passes in lower case", slip)
				}
				if _, err := ParseAddressAsRead(strings.ToLower(slip)); err == nil {
					missedPlain++
				}
				slips++
			}
		}
	}
	if t.Logf("in one case, %d of %d slips pass", missedPlain, slips); missedPlain > slips/10 || CheckPayee(chain.Key{}) == nil {
		t.Error("too many pass, or the zero address does")
	}
}

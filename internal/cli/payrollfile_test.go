package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/keys"
)

func TestASheetWithTwoColumnsOfAddressesMustSayWhichIsPaid(t *testing.T) {
	row := "\n" + keys.Generate().Public().String() + "," + keys.Generate().Public().String() + ",5\n"
	for header, want := range map[string]string{
		"Address,Recipient,Amount":   "refused",
		"Address,Beneficiary,Amount": "doubted",
		"Account,Recipient,Amount":   "read",
	} {
		path := filepath.Join(t.TempDir(), "payroll.csv")
		must.Pass(t, os.WriteFile(path, []byte(header+row), 0o600))
		got := "read"
		if file, err := readPayroll(path, 0); err != nil && strings.Contains(err.Error(), "either could be meant") {
			got = "refused"
		} else if err != nil {
			t.Fatal(err)
		} else if len(file.unclear) > 0 {
			got = "doubted"
		}
		if got != want {
			t.Errorf("%s was %s, want %s", header, got, want)
		}
	}
}

package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"harbor.example/kestrel/client"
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
		if file, err := readPayroll(path); err != nil && strings.Contains(err.Error(), "either could be meant") {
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

// readSheet writes each @ as an address.
func readSheet(t *testing.T, text string) (*payrollFile, error) {
	path := filepath.Join(t.TempDir(), "payroll.csv")
	must.Pass(t, os.WriteFile(path, []byte(strings.ReplaceAll(text, "@", keys.Generate().Public().String())), 0o600))
	return readPayroll(path)
}

func TestARowThatMayBeATotalIsDoubted(t *testing.T) {
	for rows, line := range map[string]int{
		"@,1200\n@,900\n@,2100\n":                    4,
		"@,60\n@,10\n@,20\n@,30\n":                   2,
		"@,1200,Ann\n@,1200,Total:\n":                3,
		"@,10\n@,20\n@,30,Subtotal\n@,7,Total Oil\n": 4,
		"@,1200\n@,1200\n@,2400,Total wages\n":       4,
		"@,1200\n@,1200\n":                           0,
		"@,1000\n@,2000\n@,3000\n":                   0,
		"@,0\n@,0\n@,0\n@,0\n":                       0,
	} {
		unclear := must.Get(readSheet(t, "to,amount,name\n"+rows)).unclear
		if len(unclear) != min(line, 1) || (line != 0 && unclear[0].Line != line) {
			t.Errorf("%q has the doubts %v", rows, unclear)
		}
	}
}

func TestAStatedTotalIsCheckedAndSettlesAmounts(t *testing.T) {
	for text, want := range map[string]string{
		"team,to,amount\na,@,1250\nb,@,980\nTotal,,2230\n":       "",
		"to,amount\n@,1250\n@,980\nTotal,2230\n":                 "",
		"to,amount,reference\n@,250,101\n@,5,200\nTotal,255,\n":  "",
		"to,amount,reference\n@,250,101\n@,5,200\nTotal,5450,\n": `line 4 gives a total of "5450", but the rows add up to 255`,
		"to,amount,reference\n@,5,200\nTotal,5,200\n":            "may be 5,200",
		"to,amount\n,HBR\n@,5\n":                                 "line 2: to: the cell is empty",
	} {
		file, err := readSheet(t, text)
		if err == nil && len(file.unclear) > 0 {
			err = errors.New(file.unclear[0].Text)
		}
		if (err == nil) != (want == "") || (err != nil && !strings.Contains(err.Error(), want)) || (err == nil && len(file.rows) != 2) {
			t.Errorf("%q gave %v; want %q", text, err, want)
		}
	}
}

func TestAReportOfOutcomesIsNoPayroll(t *testing.T) {
	var report strings.Builder
	must.Pass(t, must.Get(readSheet(t, "to,amount\n@,5\n")).writeReport(&report, "january", []bool{false}, client.PayrollOutcome{Name: "january", Paid: []bool{false}}))
	for _, text := range []string{report.String(), "line,to,amount,reference,status,reason,nonce,id,payroll,paid,order\n2,@,5,0,open,,,,january,,\n"} {
		if _, err := readSheet(t, text); err == nil || !strings.Contains(err.Error(), "report") {
			t.Errorf("reading %q gave %v", text, err)
		}
	}
}

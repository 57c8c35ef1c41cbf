package sheet

import (
	"fmt"
	"strings"
	"testing"
)

func read(text string) (got string, err error) {
	table, err := Open([]byte(text), Column{Names: []string{"to", "payee"}}, Column{Names: []string{"amount"}}, Column{Names: []string{"ref"}, Optional: true})
	if err != nil {
		return "", err
	}
	for row, err := range table.Rows() {
		if err != nil {
			return "", err
		}
		amount, err := Number(row.Cells[1])
		if err != nil {
			return "", err
		}
		got += fmt.Sprintf("%s:%d:%s ", row.Cells[0], amount, row.Cells[2])
	}
	return got, nil
}

func TestATableIsTheSameHoweverItWasSaved(t *testing.T) {
	clean := "to,amount,ref\na,1000000,7\nb,5,\n"
	for _, text := range []string{
		clean,
		"\ufeff" + strings.ReplaceAll(clean, "\n", "\r\n"),
		strings.ReplaceAll(clean, "\n", "\r"),
		"\xff\xfe" + strings.Join(strings.Split(strings.ReplaceAll(clean, ",", "\t"), ""), "\x00") + "\x00",
		"Payroll, \"January\n\nsep=;\nREF;Payee; Amount ;To;;\n7;Ann;1.000.000;a;;\n;;;;;\n;Bo;5,00;b;;",
		"no,to,amount,ref,note\n#1,a,\"1,000,000.00\",7,\"two\nlines\"\n# a comment\nno,to,amount,ref,note\n#2, b , 5\n",
	} {
		if got, err := read(text); got != "a:1000000:7 b:5: " {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

func TestWhatCouldBeMisreadIsRefused(t *testing.T) {
	for text, cause := range map[string]string{
		"a,5\n":                             `"to" and "amount"`,
		"to,amount,Amount\n":                "two columns",
		"title\nto,amount\n\na,1,000\n":     "line 4: it has more cells",
		"to,amount,ref\na,2,500,\n":         "needs quotes",
		"to,amount\na,1.000\n":              "not a whole number",
		"to,amount\na,1E+06\n":              "not a whole number",
		"to;amount\na;2,50\n":               "no fractions",
		"amount,to\n#REF!,a\n":              "not a whole number",
		"to,amount\n\"a,5\nb,6\n":           "line 2",
		"to,amount\na,99999999999999999999": "largest",
	} {
		if got, err := read(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

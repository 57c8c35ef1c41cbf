package sheet

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
)

// open writes each @ as an address.
func open(text string) (*Table, error) {
	return Open([]byte(strings.ReplaceAll(text, "@", address)),
		Column{Names: []string{"to", "payee"}}, Column{Names: []string{"amount"}, Amount: true}, Column{Names: []string{"ref"}, Optional: true})
}

var address = strings.Repeat("3f", 32)

func read(text string) (got string, err error) {
	table, err := open(text)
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
	var doubts []error
	for _, doubt := range table.Doubts() {
		doubts = append(doubts, errors.New(doubt.String()))
	}
	return strings.ReplaceAll(got, address, "@"), errors.Join(doubts...)
}

func expectRefusals(t *testing.T, causes map[string]string) {
	t.Helper()
	for text, cause := range causes {
		if got, err := read(text); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

func TestATableIsTheSameHoweverItWasSaved(t *testing.T) {
	clean := "to,amount,ref\na,1000000,7\nb,5,\n"
	for _, text := range []string{
		clean,
		"to,amount,ref\na,1000000,7\n\nto,amount,ref\nb,5,\nto,amount,ref\n",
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
	expectRefusals(t, map[string]string{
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
	})
}

func TestEveryLineWithAnAddressIsARow(t *testing.T) {
	many := strings.Repeat("@,5\n", 2*maxTitleLines)
	for text, want := range map[string]string{
		"January\n@,1\n\n@,2,,\nto,amount\n@,3\n":          "@:1: @:2: @:3: ",
		"@;1;\"two\nlines\"\nto;amount;note":               "@:1: ",
		"to,amount,note\n@,1,12\" pipe\n@,2,3\" nail\n@,3": "@:1: @:2: @:3: ",
		many + "to,amount\n":                               strings.Repeat("@:5: ", 2*maxTitleLines),
	} {
		if got, err := read(text); got != want {
			t.Errorf("%.80q gave %.80q, %v", text, got, err)
		}
	}
}

func TestATitleShapedLikeARowIsDoubted(t *testing.T) {
	const doubt = "line 1: it is read as a row, but stands above the header"
	expectRefusals(t, map[string]string{
		"@,2027,Acme\nto,amount,currency\n@,5,HBR\n@,9,HBR\n": doubt,
		"@,2027,Acme\nto,amount,name\n@,5,Pam\n@,9,Zoe\n":     doubt,
		"@,2027,Acme\n@,5,CHF\n@,9,CHF\nto,amount,currency\n": doubt,
		"@,2027\nto,amount\n@,5\n":                            doubt,
		"Acme,@,2027\nname,to,amount\nZoe,@,5\nBo,@,6\n":      doubt,
		"@,2027\n@,3\n@,4\nto,amount\n@,5\n":                  doubt,
		"f" + address[1:] + ",2027\n@,3\n@,4\nto,amount,ref":  doubt,
		"to,amount\n@,5\n\n@,2027\nto,amount\n@,6\n":          "line 4: it is read as a row, but stands above a repeated header",
		"to,amount\n@,5\n,\n@,2027\n\nto,amount\n@,6\n":       "line 4: it is read as a row, but stands above a repeated header",
		// Each of these may have been sorted with its header, and may as well have a title that sorts first.
		"@,2027\n@,2500\n@,3100\nto,amount\n":                 doubt,
		"Acme,@,2027\nBo,@,3\nname,to,amount\nZoe,@,4\n":      doubt,
		"Zeta,@,2027\nYan,@,3\nname,to,amount\nAnn,@,4\n,@,6": doubt,
	})
}

func TestEachJoinInAFileIsItsOwnDoubt(t *testing.T) {
	table, err := open("@,2027\nto,amount\n@,5\n@,2027\nto,amount\n@,6\nto,amount\nto,amount\n")
	if err != nil {
		t.Fatal(err)
	}
	for _, err := range table.Rows() {
		if err != nil {
			t.Fatal(err)
		}
	}
	if d := table.Doubts(); len(d) != 3 || d[1].Line != 4 || d[2].Line != 6 {
		t.Errorf("the doubts are %v", d)
	}
}

func TestEveryJoinOfSheetsIsDoubted(t *testing.T) {
	const doubt = ": it is read as a row, but stands above a repeated header"
	expectRefusals(t, map[string]string{
		"to,amount\n@,5\n@,2027\nto,amount\n@,6\n":        "line 3" + doubt,
		"to,amount\n@,5\n\n@,2027\n@,1\nto,amount\n@,6\n": "line 5" + doubt,
		"to,amount\n@,100" + "2027\nto,amount\n@,6\n":     "line 2" + doubt,
	})
}

func TestALineWithAnAddressThatIsNoRowIsRefused(t *testing.T) {
	expectRefusals(t, map[string]string{
		"to,amount,note\n@,1,\"big\n@,2,\n@,3,pipe 3\"\n": "line 2: a quote",
		"note,to,amount\n\"big,@,1\nAl\",@,2\n":           "line 2: a quote",
		"to,amount,note\n@,1,\"big\n@,2,\n":               "line 2: a quote",
		"to,amount\n@,1\n# @ 5\n":                         "line 3: it starts with #",
		"name,to,amount\n# Ann,@,5\n":                     "line 2: it starts with #",
		"Paid from @\nto,amount\n@,1\n":                   "line 1: it is above the header",
		"@;5\nto,amount\n@,1\n":                           "line 1: it is above the header",
	})
}

func TestAnAmountThatCanBeReadTwoWaysIsNamed(t *testing.T) {
	expectRefusals(t, map[string]string{
		"to,amount,ref\n@,1,200\n":                          `line 2: the amount is read as 1, but may be 1,200`,
		"to,amount,ref\n@,5,7\n@,12,500.00\n":               "line 3: the amount is read as 12",
		"to,amount,ref,note\n@,1,20,000\n":                  "may be 1,20,000",
		"to,amount,ref,a,b\n@,12,05,00,000.00\n":            "may be 12,05,00,000.00",
		"to,amount,ref\n@,1500,199\n@,1,200\n":              "may be 1,200",
		"to,amount,ref\n@,1500,199\n@,1,200\n@,\"7\",201\n": "may be 1,200",
		"to,amount,ref\n@,5,99\n@,1,100\n":                  "may be 1,100",
		"to,amount,ref\n@,5,301\n@,6,302\n@,1200,303\n":     "may be 5,301",
		"to,amount,ref\n@,5,1\n@,1,000\n":                   "may be 1,000",
		numbered(1500, 199) + "@,1,200\n":                   "may be 1,200",
		numbered(5, 199) + "@,1,200\n":                      "line 201: the amount is read as 1",
		numbered(900, 249) + "@,12,250\n":                   "may be 12,250",
		numbered(5, 998) + "@,1,999\n":                      "may be 1,999",
		numbered(5, 49) + "@,1,050\n":                       "may be 1,050",
		numbered(5, 200) + "@,1,200\n":                      "may be 1,200",
		numbered(5, 199) + "@,1,200,000\n":                  "may be 1,200,000",
		"to,amount\n@,\"1,000,00\"\n":                       "last group",
		"to,amount\n@,\"1,00\"\n@,500\n":                    `line 2: "1,00" is read as 1`,
		"to;amount\n@;1,250\n":                              `line 2: "1,250" is read as 1250`,
		"to\tamount\n@\t1,250\n@\t1.000.000\n":              `line 2: "1,250" is read as 1250`,
	})
}

func TestTheRestOfAFileCanSettleAnAmount(t *testing.T) {
	for text, want := range map[string]string{
		"to,amount,ref,note\n@,1,20,rent\n":          "@:1:20 ",
		"to,amount,ref\n@,\"1\",200\n@, 1, 300\n":    "@:1:200 @:1:300 ",
		"to,amount,ref\n@,\"1,200\",7\n@,1200,300\n": "@:1200:7 @:1200:300 ",
		"to;amount\n@;1,250\n@;1,000,000\n":          "@:1250: @:1000000: ",
		"to,amount\n@,\"1,00\"\n@,\"25,00\"\n":       "@:1: @:25: ",
	} {
		if got, err := read(text); got != want || err != nil {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
}

// numbered returns a sheet of equal amounts, whose references count its rows.
func numbered(amount, rows int) string {
	lines := []string{"to,amount,ref,note\n"}
	for n := range rows {
		lines = append(lines, fmt.Sprintf("@,%d,%d\n", amount, n+1))
	}
	return strings.Join(lines, "")
}

func TestSmallAmountsMayBeNumberedPastNinetyNine(t *testing.T) {
	if got, err := read(numbered(5, 1100)); err != nil || !strings.Contains(got, "@:5:99 @:5:100 @:5:101 ") {
		t.Errorf("got %.80q, %v", got, err)
	}
}

func TestNumberedAmountsMayVary(t *testing.T) {
	for name, amount := range map[string]func(row int) int{
		"all 1":          func(int) int { return 1 },
		"falling to 1":   func(row int) int { return max(201-row, 1) },
		"rising from 1":  func(row int) int { return row },
		"a 1 in between": func(row int) int { return 1 + max(row-150, 150-row) },
	} {
		text := "to,amount,ref\n"
		for row := 1; row <= 1000; row++ {
			text += fmt.Sprintf("@,%d,%d\n", amount(row), row)
		}
		if _, err := read(text); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnUnquoted1200AmongNumberedRowsIsDoubted(t *testing.T) {
	expectRefusals(t, map[string]string{
		numbered(500, 199) + "@,1,200\n@,2,201\n": "may be 1,200",
		numbered(50, 199) + "@,1,200\n":           "may be 1,200",
		numbered(5, 250) + "@,5,200\n":            "may be 5,200",
		numbered(5, 199) + "@,5,200\n@,7\n":       "may be 5,200",
		numbered(500, 99) + numbered(5000, 199)[len(numbered(5000, 99)):] + "@,1,200\n@,2,201\n": "may be 1,200",
	})
	for _, text := range []string{numbered(5, 99), numbered(999, 1100), numbered(5000, 1100), strings.ReplaceAll(numbered(5, 1100), ",", ";")} {
		if _, err := read(text); err != nil {
			t.Errorf("%.40q gave %v", text, err)
		}
	}
}

func TestANumberedRowThatIsWrittenUnlikeTheOthersIsDoubted(t *testing.T) {
	expectRefusals(t, map[string]string{
		strings.Replace(numbered(5, 1000), ",200\n", ",200,\n", 1):                                      "may be 5,200",
		strings.Replace(strings.ReplaceAll(numbered(5, 1000), ",", ", "), "5, 200\n", "5,200\n", 1):     "may be 5,200",
		strings.Replace(strings.ReplaceAll(numbered(5, 1000), ",5,", `,"5",`), `"5",200`, "5,200", 1):   "may be 5,200",
		strings.Replace(strings.ReplaceAll(numbered(5, 1000), ",5,", ",5.00,"), "5.00,200", "5,200", 1): "may be 5,200",
		strings.Replace(numbered(500, 1000), ",500,200\n", ",1,200\n", 1):                               "may be 1,200",
	})
	for _, text := range []string{strings.Replace(numbered(5, 1000), ",200\n", ",200,rent\n", 1), strings.ReplaceAll(numbered(5, 1000), "\n", ",\n"), strings.ReplaceAll(numbered(5, 200), ",", ", ")} {
		if _, err := read(text); err != nil {
			t.Errorf("%.60q gave %v", text, err)
		}
	}
}

func TestAnAmountWithTwoReadingsIsNeverGuessed(t *testing.T) {
	expectRefusals(t, map[string]string{
		numbered(5, 199) + "@,5,200\n":                                  "may be 5,200",
		strings.Replace(numbered(5, 199), ",note", "", 1) + "@,5,200\n": "may be 5,200",
		"to,amount,ref\n@,1,234\n@,2,567\n":                             "may be 2,567",
		"to,amount,ref\n@,250,101\n":                                    "may be 250,101",
	})
}

func TestAFileThatIsCutOffInItsLastAmountIsDoubted(t *testing.T) {
	const rows = "to,amount,ref\n@,1700,1\n@,1800,2\n"
	expectRefusals(t, map[string]string{rows + "@,19": "line 4: the file may be cut off"})
	for _, text := range []string{rows + "@,1900,3", rows + "@,1900\n", rows + "@,1900,", rows + "@,1850\n@,1900"} {
		if _, err := read(text); err != nil {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestAStrayDelimiterThatShiftsTheAmountIsDoubted(t *testing.T) {
	const header, doubt = "to,name,staff,amount,note", `"Bob,Jr." may be one cell`
	expectRefusals(t, map[string]string{
		header + "\n@,Ann,48210,2400,\n@,Bob, Jr.,48211,2500,\n":    "line 3: " + doubt,
		header + "\n@,Bob,Jr.,48211,2500,\n":                        doubt,
		header + "\n@,Bob, Jr.,48211,2500\n":                        doubt,
		header + "\n@,Bob,Jr.,48211,2500\n@,Ann,48210,2400,rent\n":  doubt,
		header + ",\n@,Ann,48210,2400,,\n@,Bob,Jr.,48211,2500,\n":   doubt,
		header + "\n@,Lee,Ann,48210,2400,\n@,Bob,Jr.,48211,2500,\n": doubt,
		"to,amount,name,staff,ref\n@,2500,Bob,Jr.,48211,\n":         doubt,
		"to;name;staff;amount;note\n@;Bob; Jr.;48211;2500;\n":       `"Bob;Jr." may be one cell`,
		"to,name,a,b,amount,c,d\n@,Bob,Jr.,PhD,7,8,2500,,\n":        `"Bob,Jr.,PhD" may be one cell`,
		"to,street,amount,note\n@,Elm,2400,\n@,High St,12,2500,\n":  `"High St,12" may be one cell`,
		header + "\n@,Ann,48210,2400,\n@,Bob,,48211,2500,\n":        `"Bob," may be one cell`,
		header + "\n@,Ann,48210,2400\n@,Bob,,48211,2500\n":          `"Bob," may be one cell`,
		"to,staff,amount,note\n@,,48211,2500,\n":                    "may be one cell",
		"to,amount,name,ref,note\n@,2500,Bob,,8,\n":                 `"Bob," may be one cell`,
		"to,amount,ref,note\n@,2500,,8,\n":                          `"2500," may be one cell`,
		"to,hours,amount,note\n@,40,2400\n@,37,5,2500\n":            `"37,5" may be one cell`,
		"to,amount,note\n@,1, 200\n":                                "may be 1,200",
		"to,gross,amount,note\n@,3000,2400\n@,3,200,2500\n":         `"3,200" may be one cell`,
	})
	for _, text := range []string{
		header + "\n@,Ann,48210,2400,\n@,\"Bob, Jr.\",48211,2500,\n",
		"to,name,dept,amount,ref\n@,Ann,Sales,2400,7\n@,Bob,Sales,2500\n@,Cy,,2600,9\n",
		"to, name, dept, amount, ref\n@, Ann, Sales, 2400, 7\n",
		"to,name,amount,ref\n@,Ann,2400,7,\n@,Bob,2500,8,\n",
		"to,name,staff,amount,hours\n@,Ann,E12,2400,40\n@,Bob,13,2500,38\n",
		"to,amount,ref\n@,2400,,,\n@,2500,7,\n@,2600\n",
		"to,amount,ref,hours\n@,2400,,40\n@,2500,7,\n",
		"to,staff,amount,ref\n@,12,500,7\n@,13,600,\n",
		"last,first,to,amount,ref\nLee,Ann,@,2400,7,\nDay,Bob,@,2500,8\n",
	} {
		if _, err := read(text); err != nil {
			t.Errorf("%q gave %v", text, err)
		}
	}
}

func TestSkippedLinesAreListed(t *testing.T) {
	table, err := open("January\n,,\nto,amount\n\n# Ann left,\n@,5\nto,amount\n")
	if err != nil {
		t.Fatal(err)
	}
	for _, err := range table.Rows() {
		if err != nil {
			t.Fatal(err)
		}
	}
	if want := []Note{{1, "January"}, {5, "# Ann left"}}; !slices.Equal(table.Skipped, want) {
		t.Errorf("skipped %q", table.Skipped)
	}
}

func TestASmallAmountAloneAmongLargerOnesIsDoubtedInAnyRow(t *testing.T) {
	expectRefusals(t, map[string]string{
		numbered(500, 199) + "@,1,200\n@,500,201\n":  "line 201: the amount is read as 1, but may be 1,200",
		numbered(900, 249) + "@,12,250\n@,900,251\n": "may be 12,250",
	})
}

func TestAHeadingMayBeWrapped(t *testing.T) {
	for _, text := range []string{
		"\"Employee\nname\",to,amount\nAnn,@,5\n",
		"to,amount,\"Cost\r\ncentre\"\r\n@,5,x\r\n",
		"\"Payroll\nJanuary\";;\n\"To\n\";amount;\"a\n\nb\"\n@;5;x\n",
		"Ann,@,5\n\"Employee\nname\",to,amount\n",
		"to,amount,size in \",note\n@,5,3,x\n",
	} {
		if got, err := read(text); got != "@:5: " {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
	expectRefusals(t, map[string]string{
		"to,amount,\"Cost\ncentre\"\n@,5,x,y\n": "line 3: it has more cells",
		"to,amount,\"note\n@,5,x\"\n@,6,y\n":    "no line is a header",
	})
	table, err := Open([]byte("\"Opening\nbalance\"\n5\n"), Column{Names: []string{"opening balance"}})
	if err != nil || table.HeaderLine != 1 {
		t.Errorf("a wrapped name gave %+v, %v", table, err)
	}
}

func TestTwoColumnsThatCouldBothBeTheOneAreRefused(t *testing.T) {
	other := strings.Repeat("4e", 32)
	expectRefusals(t, map[string]string{
		"to,Payee,amount\n@," + other + ",5\n":          `line 2: the columns "to" and "Payee"`,
		"payee,amount,to\nAnn,5,@\n" + other + ",6,@\n": `line 3: the columns "to" and "payee"`,
	})
	for _, text := range []string{"to,payee,amount\n@,Ann,5\n", "to,payee,amount\n@,@,5\n", "from,to,amount\n" + other + ",@,5\n"} {
		if got, err := read(text); got != "@:5: " {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
	for text, refused := range map[string]bool{"balance,amount\n5,6\n": true, "balance,amount\n,6\n": true, "balance,amount\n5000,\"5,000\"\n": false} {
		table, err := Open([]byte(text), Column{Names: []string{"balance", "amount"}})
		if err != nil {
			t.Fatal(err)
		}
		for _, err := range table.Rows() {
			if (err != nil) != refused {
				t.Errorf("%q gave %v", text, err)
			}
		}
	}
}

func TestARowThatFillsItsHeaderIsReadAsItIsWrittenAndDoubted(t *testing.T) {
	for text, want := range map[string]string{
		"to,amount,ref\n@,250,101\n":                          "@:250:101 ",
		"to,amount,ref\n@,250,101\n@,990,102\n":               "@:250:101 @:990:102 ",
		"to,amount,ref\n@,250,100\n@,990,200\n":               "@:250:100 @:990:200 ",
		"to,amount,ref\n@,5,742\n@,12,318\n@,90,\n":           "@:5:742 @:12:318 @:90: ",
		"to,amount,ref\n@,250,007\n@,3000,008\n":              "@:250:007 @:3000:008 ",
		"to,amount,ref\n@,\"1,200\",7\n@,250,101\n":           "@:1200:7 @:250:101 ",
		"to,amount,ref,note\n@,250,101,\n@,1990,102,rent\n":   "@:250:101 @:1990:102 ",
		"to,amount,ref,hours\n@,250,101,160\n@,990,102,152\n": "@:250:101 @:990:102 ",
	} {
		if got, err := read(text); got != want || err == nil || !strings.Contains(err.Error(), "but may be") {
			t.Errorf("%q gave %q, %v", text, got, err)
		}
	}
	expectRefusals(t, map[string]string{
		"to,amount,ref,note\n@,5,199\n@,5,200\n@,1,200\n": "line 4: the amount is read as 1",
		"to,amount,ref\n@,9\n@,1,499\n@,2,500\n@,3,501\n": "may be 2,500",
		"to,amount,ref\n@,250,101\n@,990\n":               "may be 250,101",
		"to,amount,ref\n@,2,517\n@,1800,\n":               "may be 2,517",
		"to,amount,ref\n@,1,250\n@,2,375\n":               "may be 2,375",
		"to,amount,ref\n@,2,050\n":                        "may be 2,050",
		"to,amount,ref\n@,1,517\n@,3,000\n":               "may be 1,517",
		"to,amount,ref\n@,120,000\n@,135,400\n":           "may be 135,400",
		"to,amount,ref\n@,1,200\n@,12,500\n":              "may be 12,500",
		"to,amount,ref\n@,\"90\",7\n@,12,317\n":           "may be 12,317",
	})
}

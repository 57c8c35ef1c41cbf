package cli_test

import (
	"encoding/csv"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/keys"
)

func TestAPayrollPaysOnlyWhatIsMeant(t *testing.T) {
	net, run := stories(t)
	run("a stopped payroll of the wrong file is not sent by another run", func(t *testing.T, s shell, payee string) {
		s.write("wrong.csv", payrollOf(columns, payee, 100, 200))
		s.write("right.csv", payrollOf(columns, payee, 1, 2))
		late := s.isLost(net, "wallet pay --file wrong.csv")
		s.says("wallet pay --file right.csv", "paid now 2")
		s.fails("wallet cancel --name typo", "nothing was cancelled")
		s.says("wallet pending", "wrong not paid so far", "a payroll of 2 rows")
		s.says("wallet cancel --name wrong", "wrong CANCELLED")
		late.deliver(t)
		s.fails("wallet pay --file wrong.csv", "was cancelled", "cancelled 2", "a new --name")
		s.fails("wallet pay --file wrong.csv --record laptop", "was cancelled")
		s.fails("wallet rest --file wrong.csv --name wrong", "under a new name")
		s.says("wallet pay --file wrong.csv --name after-all", "paid now 2")
		s.hasFinal(payee, 303)
	})
	run("rows that were paid under another name", func(_ *testing.T, s shell, payee string) {
		s.write("pay.csv", payrollOf(columns, payee, 1, 2))
		s.says("wallet pay --file pay.csv --name 2027-02 --wait committed", "paid now 2")
		s.fails("wallet pay --file pay.csv --name 2027-2", `like the payroll "2027-02"`, "--repeated pay")
		s.fails("wallet pay --file pay.csv --name 2027-2 --record laptop", "like the key's recent payments")
		s.write("renamed.csv", payrollOf("to,amount,number", payee, 1, 2))
		s.fails("wallet pay --file renamed.csv", "2 of its 2")
		s.write("pasted.csv", payrollOf(columns, payee, 4, 2))
		s.fails("wallet pay --file pasted.csv --name other --repeated skip", "1 of its 2", "give that one's --name")
		s.fails("wallet pay --file pasted.csv --name 2027-02", "wallet rest --name 2027-02")
		s.fails("wallet rest --file pasted.csv --name 2027-02", "put that row back")
		s.says("wallet pay --file pay.csv --name 2027-03 --repeated pay", "paid now 2 paid earlier 0")
		s.says("wallet pay "+payee+" 5 --id rent", "FINAL")
		s.write("rent.csv", payrollOf(columns, payee, 5, 6))
		s.fails("wallet pay --file rent.csv", "used for other rows, another --placed or a single order")
		s.fails("wallet pay --file rent.csv --name rents --dry-run", "like other payments 1 row, at line 2", "take its row out")
		s.hasFinal(payee, 11)
	})
	run("a monthly script stops for a wage that was paid by hand", func(_ *testing.T, s shell, payee string) {
		const monthly = "wallet pay --file pay.csv --repeated pay --name "
		s.write("pay.csv", payrollOf(columns, payee, 1, 2))
		s.says(monthly+"jan", "paid now 2")
		s.says("wallet pay "+payee+" 2 --id early", "FINAL")
		s.says(monthly+"jan", "paid now 0")
		s.fails(monthly+"feb", `the order "early"`, "--besides early")
		s.fails(monthly+"feb --besides other", "--besides early")
		s.says(monthly+"feb --besides early", "paid now 2")
		s.says(monthly+"mar", "paid now 2")
		s.hasFinal(payee, 11)
	})
	run("a large payroll hides no payment by hand", func(_ *testing.T, s shell, payee string) {
		s.says("wallet pay "+payee+" 7", "FINAL")
		s.write("large.csv", payrollOf(columns, payee, slices.Repeat([]int{1}, 10_001)...))
		s.says("wallet pay --file large.csv --duplicates pay", "paid now 10,001")
		s.write("invoices.csv", payrollOf(columns, payee, 7))
		s.fails("wallet pay --file invoices.csv", `like the order "auto-`)
		s.hasFinal(payee, 10_008)
	})
	run("a slip in the name of a payroll that is on its way", func(t *testing.T, s shell, payee string) {
		s.write("pay.csv", payrollOf(columns, payee, 1, 2))
		late := s.isLost(net, "wallet pay --file pay.csv --name 2027-02 --repeated pay")
		s.fails("wallet pay --file pay.csv --name 2027-2 --repeated pay", `like the payroll "2027-02", which may still pay`)
		late.deliver(t)
		s.says("wallet pay --file pay.csv --name 2027-02", "paid, FINAL 2")
		s.hasFinal(payee, 3)
	})
	run("next month's file of the same name", func(t *testing.T, s shell, payee string) {
		must.Pass(t, os.Mkdir(filepath.Join(s.dir, "february"), 0o700))
		s.write("payroll.csv", payrollOf(columns, payee, 1, 2))
		s.says("wallet pay --file payroll.csv", "paid now 2")
		s.fails("wallet pay --file payroll.csv", "give it a new --name")
		s.says("wallet pay --file payroll.csv --repeated skip", "paid now 0 paid earlier 2")
		s.write("february/payroll.csv", payrollOf(columns, payee, 2, 1))
		s.fails("wallet pay --file february/payroll.csv --record laptop", "give it a new --name")
		s.write("payroll.csv", payrollOf(columns, payee, 1, 4))
		s.fails("wallet pay --file payroll.csv --repeated skip", "give it a new --name")
		s.says("wallet pay --file payroll.csv --name feb --repeated pay", "paid now 2")
		s.says("wallet pay --file payroll.csv --name feb --record laptop", "paid now 0 paid earlier 2")
		s.hasFinal(payee, 8)
	})
	run("a row that was forgotten is paid as the rest", func(t *testing.T, s shell, payee string) {
		s.write("pay.csv", payrollOf(columns, payee, 1, 2))
		s.says("wallet pay --file pay.csv --name a", "paid now 2")
		s.write("pay.csv", payrollOf(columns, payee, 1, 4, 2))
		s.fails("wallet rest --file pay.csv --name b", "Check the name")
		s.says("wallet rest --file pay.csv --name a", "rows 1 paid now 1")
		s.says("wallet rest --file pay.csv --name a --record laptop --json", `"payroll": "a/rest"`, `"paid_earlier": 1`)
		if report := s.read("pay.outcomes.csv"); strings.Count(report, ",final,a,earlier") != 2 || !strings.Contains(report, "3,"+payee+",4,7,final,a/rest,") {
			t.Errorf("the report is %s", report)
		}
		s.write("pay.csv", payrollOf(columns, payee, 1, 4, 2, 8))
		s.fails("wallet rest --file pay.csv --name a", "has been corrected", `"a/rest"`)
		s.says("wallet rest --file pay.csv --name a/rest", "rows 1 paid now 1")
		s.fails("wallet cancel --name a", "PAID", `up to "a/rest/rest"`, "too late")
		s.fails("wallet pay --file pay.csv --name=", "--name is empty")
		s.hasFinal(payee, 15)
	})
	run("a correction that is on its way is stopped", func(t *testing.T, s shell, payee string) {
		for i, stop := range []string{"cancel --name 0", "cancel --name 1/rest", "rest --file right.csv --name 2"} {
			s.write("right.csv", payrollOf(columns, payee, 1+i))
			s.write("wrong.csv", payrollOf(columns, payee, 1+i, 5000+i))
			s.says(fmt.Sprint("wallet pay --file right.csv --name ", i), "paid now 1")
			wrong := fmt.Sprint("wallet rest --file wrong.csv --name ", i)
			late := s.isLost(net, wrong)
			if i == 0 {
				s.fails("wallet "+stop, "no correction can pay")
			} else {
				s.says("wallet " + stop)
			}
			late.deliver(t)
			s.fails(wrong, "was cancelled", "wrong.rest.csv has the 1 row")
		}
		s.says("wallet pay --file wrong.rest.csv --name after-all", "paid now 1")
		s.hasFinal(payee, 5008)
	})
	run("a stale correction does not vouch for a later one", func(_ *testing.T, s shell, payee string) {
		for rows, line := range []string{"pay", "rest"} {
			s.write("pay.csv", longPayroll(payee, 1+rows))
			s.says("wallet "+line+" --file pay.csv --name a", "paid now 1")
		}
		s.write("wrong.csv", longPayroll(payee, 3))
		s.isLost(net, "wallet rest --file wrong.csv --name a/rest")
		s.fails("wallet rest --file pay.csv --name a", `"a/rest/rest", may still pay`, "--name a/rest")
		s.says("wallet rest --file pay.csv --name a/rest", "nothing is left")
		s.says("wallet pending", "No orders")
	})
	run("a correction has a payroll's doubts", func(_ *testing.T, s shell, payee string) {
		s.write("pay.csv", payrollOf(columns, payee, 1))
		s.write("extra.csv", payrollOf(columns, payee, 2))
		s.says("wallet pay --file pay.csv --name a")
		s.says("wallet pay --file extra.csv")
		s.says("wallet pay " + payee + " 4 --id bonus")
		s.write("pay.csv", payrollOf(columns, payee, 1, 2, 4))
		s.fails("wallet rest --file pay.csv --name a", `like the payroll "extra"`, "--repeated pay")
		s.fails("wallet rest --file pay.csv --name a --record laptop", "like the key's recent payments")
		s.fails("wallet rest --file pay.csv --name a --repeated pay", "--besides bonus")
		s.says("wallet rest --file pay.csv --name a --repeated pay --besides bonus", "paid now 2")
		s.write("pay.csv", payrollOf(columns, payee, 1, 2, 4, 1))
		s.says("wallet rest --file pay.csv --name a/rest --duplicates pay --as-read", "paid now 1") // it is like only its own payroll's row
		s.says("wallet pay " + payee + " 8 --id gift")
		s.write("pay.csv", payrollOf(columns, payee, 1, 2, 4, 1, 8))
		s.fails("wallet rest --file pay.csv --name a/rest/rest --duplicates pay --as-read", "add --besides gift")
		s.says("wallet rest --file pay.csv --name a/rest/rest --duplicates pay --as-read --besides gift", "paid now 1")
		s.hasFinal(payee, 30)
	})
	run("a sheet that lost its name to other rows is not called paid", func(t *testing.T, s shell, payee string) {
		s.write("whole.csv", payrollOf(columns, payee, 1, 2))
		s.write("part.csv", payrollOf(columns, payee, 1))
		for _, device := range []string{"office", "shown", "earlier"} {
			s.isLost(net, "wallet pay --file whole.csv --name wages --record "+device)
		}
		s.isLost(net, "wallet pay --file part.csv --name wages --record same")
		for _, path := range must.Get(filepath.Glob(filepath.Join(s.dir, "[es]a*", "order-*"))) { // the last release's notes have no terms
			text := regexp.MustCompile(`,"terms":\[.*\]`).ReplaceAll(must.Get(os.ReadFile(path)), nil)
			must.Pass(t, os.WriteFile(path, text, 0o600))
		}
		s.says("wallet pay --file part.csv --name wages --record laptop", "paid now 1")
		s.says("wallet pending --record office", "--name wages REFUSED")
		s.says("wallet show wages --record shown", "REFUSED")
		s.says("wallet pending --record earlier", "REFUSED")
		s.says("wallet pending --record same", "PAID")
	})
	run("another device's dated payroll is cancelled as a payroll", func(t *testing.T, s shell, payee string) {
		s.write("wages.csv", payrollOf(columns, payee, 3))
		placed := " --placed " + time.Now().UTC().Format(time.RFC3339)
		late := s.isLost(net, "wallet pay --file wages.csv --record worker"+placed)
		s.says("wallet pending --record worker", "--name wages"+placed)
		s.fails("wallet cancel wages", "nothing was cancelled", "A payroll goes after --name")
		s.says("wallet cancel --no-record --name wages"+placed, "CANCELLED")
		late.deliver(t)
		s.fails("wallet pay --file wages.csv --record worker"+placed, "was cancelled")
	})
	run("a proposal's cancel says that rows had paid", func(t *testing.T, s shell, payee string) {
		s.write("pay.csv", longPayroll(payee, 1002))
		s.says("wallet pay --file pay.csv --name june --unsigned june.json")
		if _, err := os.Stat(filepath.Join(s.dir, "pay.outcomes.csv")); err == nil {
			t.Error("a proposal has left a report, which nothing will bring up to date")
		}
		s.isHalfPaid(net, "pay.csv", "june")
		s.says("wallet cancel --name june --unsigned stop.json")
		for _, file := range []string{"stop.json", "june.json"} {
			s.says("wallet sign --yes " + file)
		}
		for _, line := range []string{"send stop.json", "cancel --proposal june.json", "send june.json"} {
			s.fails("wallet "+line, "up to 1,000 rows")
		}
		s.fails("wallet pay --file pay.csv --name june", "open or not sent 2", "A correction may still pay")
	})
	run("a half-paid payroll is corrected, though its other rows are on their way", func(t *testing.T, s shell, payee string) {
		sheet := longPayroll(payee, 1002)
		s.write("pay.csv", sheet)
		late := s.isHalfPaid(net, "pay.csv", "june")
		s.says("wallet pending --record laptop", "from another device, which holds 2")
		s.says("wallet balance", "reserved 2")
		s.says("wallet pay --file pay.csv --name june --dry-run", "paid before 1,000 to pay now 2")
		s.write("pay.csv", strings.Replace(sheet, ",1,1002", ",50,1002", 1))
		s.says("wallet rest --file pay.csv --name june", "rows 2 paid now 2")
		late.deliver(t)
		s.says("wallet pay " + payee + " 100")
		s.says("wallet pending", "No orders")
		s.says("wallet show june", `corrections up to "june/rest"`)
		s.write("pay.csv", sheet)
		s.fails("wallet pay --file pay.csv --name june", "paid earlier 1,001", "open or not sent 1", `corrected as "june/rest"`)
		s.fails("wallet cancel --name june", "too late")
		s.fails("wallet pay --file pay.csv --name june", "paid earlier 1,001", "cancelled 1")
		s.hasFinal(payee, 1151)
	})
	run("a cancel says that rows had paid", func(t *testing.T, s shell, payee string) {
		s.write("pay.csv", longPayroll(payee, 1002))
		s.isHalfPaid(net, "pay.csv", "june")
		for _, cancel := range []string{"june", "--name june"} {
			s.fails("wallet cancel --record laptop "+cancel, "CANCELLED, after up to 1,000 rows had paid", "too late")
		}
		s.says("wallet show june --record laptop", "up to 1,000 rows had paid")
		s.says("wallet pending --json", `"paid_rows": 1000`)
		s.fails("wallet pay --file pay.csv --name june", "paid earlier 1,000", "cancelled 2", "pay.rest.csv has the 2 rows")
		if report := s.read("pay.outcomes.csv"); strings.Count(report, ",final,") != 1000 || !strings.Contains(report, ",1,1002,cancelled,") {
			t.Errorf("the report ends %s", report[len(report)-300:])
		}
		s.fails("wallet rest --file pay.csv --name june", "was cancelled", "pay.rest.csv has the 2 rows")
		s.says("wallet pay --file pay.rest.csv", "paid now 2")
		s.hasFinal(payee, 1002)
		lines := must.Get(csv.NewReader(strings.NewReader(s.says("wallet history --csv"))).ReadAll())
		for i := 2; i < len(lines); i++ {
			cell := func(name string) int { return must.Get(strconv.Atoi(lines[i][slices.Index(lines[0], name)])) }
			if before := must.Get(strconv.Atoi(lines[i-1][8])); before-cell("sent")-cell("fee")-cell("held")+cell("freed") != cell("balance") {
				t.Fatalf("in the statement, %v does not follow from %v", lines[i], lines[i-1])
			}
		}
		if len(lines) != 2+1002+3 {
			t.Errorf("the statement has %d lines; want one for each row, and one for each cancel", len(lines)-2)
		}
	})
	run("a cancelled payroll's other rows pay as its correction advises", func(_ *testing.T, s shell, payee string) {
		s.write("pay.csv", longPayroll(payee, 1002))
		s.isHalfPaid(net, "pay.csv", "june")
		s.fails("wallet cancel --name june", "too late")
		s.fails("wallet rest --file pay.csv --name june", "pay.rest.csv has the 2 rows")
		s.says("wallet pay --file pay.rest.csv", "paid now 2")
		s.hasFinal(payee, 1002)
	})
	run("a clerk who thinks better of paying duplicates", func(t *testing.T, s shell, payee string) {
		s.write("pay.csv", payrollOf(columns, payee, 1, 2, 1)+payee+",2,\n")
		s.fails("wallet pay --file pay.csv", "equal rows: 2 rows, at line 4, 5")
		late := s.isLost(net, "wallet pay --file pay.csv --duplicates pay")
		s.says("wallet pay --file pay.csv --duplicates skip", "paid now 2")
		late.deliver(t)
		s.fails("wallet pay --file pay.csv --name pay --duplicates pay", "used for other rows")
		s.says("wallet pay " + payee + " 10")
		s.hasFinal(payee, 13)
	})
	run("a payroll's date is one of its terms, and no part of its name", func(t *testing.T, s shell, payee string) {
		s.write("wages.csv", payrollOf(columns, payee, 3))
		late := s.isLost(net, "wallet pay --file wages.csv --record laptop --placed "+time.Now().UTC().Format(time.RFC3339))
		s.says("wallet pay --file wages.csv", "paid now 1")
		late.deliver(t)
		s.fails("wallet cancel --name wages --record laptop", "too late")
		s.hasFinal(payee, 3)
	})
	run("a preview, and doubts about the sheet", func(t *testing.T, s shell, payee string) {
		s.write("pay.csv", "March\n"+payrollOf(columns, payee, 1000, 2, 2))
		s.fails("wallet pay --file pay.csv --dry-run", "to pay now 3 their total 1,004 their fees 3", "duplicates 1 row, at line 5", "skipped line 1: March")
		s.says("wallet pay --file pay.csv --dry-run --duplicates skip --json", `"total": "1002"`, `"skipped": [ 1, 5 ]`)
		s.write("unclear.csv", strings.Join([]string{columns, payee + ",1,200"}, "\n"))
		s.fails("wallet pay --file unclear.csv", "line 2", "--as-read")
		s.fails("wallet rest --file unclear.csv --name a", "line 2", "--as-read")
		s.says("wallet pay --file unclear.csv --as-read --dry-run", "their total 1 ")
		s.write("sorted.csv", strings.Join([]string{payee + ",2027", payee + ",2500", "to,amount"}, "\n"))
		s.fails("wallet pay --file sorted.csv", "line 1", "may be a title", "--as-read")
		s.says("wallet pay --file sorted.csv --as-read --dry-run", "their total 4,527")
		s.write("deposit.csv", payrollOf("to,amount,Payment Ref.", payee, 1300))
		s.fails("wallet pay --file deposit.csv --dry-run", `line 1: the column "Payment Ref."`, "--as-read")
		s.says("wallet pay --file deposit.csv --as-read --dry-run", "their total 1,300")
		s.write("deposit.csv", payrollOf(columns+",bank ref", payee, 1300))
		s.says("wallet pay --file deposit.csv --dry-run", "their total 1,300")
		s.says("wallet pending", "No orders are pending")
		s.says("wallet history "+payee, "No payments")
		if found, _ := filepath.Glob(filepath.Join(s.dir, "*.outcomes.csv")); found != nil {
			t.Errorf("it wrote %v", found)
		}
	})
	run("a report that can't be written holds up nothing", func(t *testing.T, s shell, payee string) {
		if runtime.GOOS != "linux" {
			t.Skip("only Linux has a folder in which not even root can make a file")
		}
		s.write("pay.csv", payrollOf(columns, payee, 1))
		sheet := must.Get(os.Open(filepath.Join(s.dir, "pay.csv")))
		defer sheet.Close()
		s.fails(fmt.Sprintf("wallet pay --file /proc/%d/fd/%d --name jan", os.Getpid(), sheet.Fd()), "nothing was sent")
		s.says("wallet pending", "No orders")
	})
}

func TestAPayrollPaysNobodyTwiceThroughACrashAndAReset(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.Start(t, 3*time.Second)
	s, payee := newPayer(t, net, 0)
	const rows = 1100 // more than one step
	file := "January\r\nAmount;Name;TO\r\n" + strings.Repeat("2;Ann;"+payee+"\r\n", rows)
	s.write("pay.csv", file+"1.5;Bo;"+payee+"\r\n1;Cy;12\r\n")
	s.fails("wallet pay --file pay.csv", "line 1103: amount", "line 1104: to")
	s.write("pay.csv", file+"1 000 000 000 000 000;Bo;"+payee)
	s.fails("wallet pay --file pay.csv --duplicates pay", "has sent nothing", "the payroll needs")
	s.says("wallet history "+payee, "No payments")

	s.write("pay.csv", file)
	net.Hold()
	killed := s.sending("wallet pay --file pay.csv --duplicates pay", firstStepOnly(t, net.URLs[0]))
	s.eventually("wallet history --limit 1 "+payee, "+2")
	killed.kill()
	if report := s.read("pay.outcomes.csv"); strings.Count(report, ",open,") != rows {
		t.Errorf("any row of a killed run may have paid, but the outcomes are %.500s", report)
	}
	net.Register()
	net.AwaitFork(0, 1)
	net.Release()

	s.says("wallet pay --file pay.csv --duplicates pay --record elsewhere", "paid, FINAL 1,100")
	s.says("wallet pay --file pay.csv --name pay --json", `"paid_earlier": 1100`)
	s.write("mended.csv", strings.Replace(file, "2;Ann", "3;Ann", 1))
	s.fails("wallet pay --duplicates pay --file mended.csv", "1099 of its 1100", `the payroll "pay"`)
	s.fails("wallet rest --duplicates pay --file mended.csv --name pay --record another", "put that row back")
	s.write("pay.csv", file+"1000;Bo;"+payee)
	s.says("wallet rest --file pay.csv --name pay --duplicates pay", "rows 1 paid now 1")
	s.hasFinal(payee, 2*rows+1000)
}

func TestAPayrollIsNotRefusedForAFeeThatIsRepaired(t *testing.T) {
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	s, _ := newPayer(t, net, 0)
	c := net.Client()
	must.Get(c.Wallet(devnettest.Wallet(0)).Pay(net.Context, client.Order{Key: client.NewID(), To: devnettest.Wallet(2).Public(), Amount: net.Manifest.Balance - 501}, client.Final))
	net.EnactRules(chain.Settings{"fee": "100"}, 10*time.Minute)
	net.EnactRules(chain.Settings{"fee": "1"}, 0)
	for _, node := range c.Each() {
		devnettest.Eventually(t, "both changes", func() bool { return len(must.Get(node.Rules(net.Context)).ToCome) == 2 })
	}
	s.write("wages.csv", longPayroll(keys.FormatAddress(devnettest.Wallet(1).Public()), 10))
	s.says("wallet pay --file wages.csv", "paid, FINAL 10")
	s.hasFinal(keys.FormatAddress(devnettest.Wallet(0).Public()), 500-10*2)
}

package cli_test

import (
	"bufio"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
)

// payrollOf returns a payroll with a row for each amount, whose reference is 7.
func payrollOf(header, payee string, amounts ...int) string {
	text := header + "\n"
	for _, amount := range amounts {
		text += fmt.Sprintf("%s,%d,7\n", payee, amount)
	}
	return text
}

const columns = "to,amount,reference"

// A sender is a command that has signed its order's payment, and waits.
type sender struct {
	key  string
	kill func()
}

func (s shell) sending(line string) sender {
	s.t.Helper()
	cmd := s.command(strings.Fields(line)...)
	notes := bufio.NewScanner(must.Get(cmd.StderrPipe()))
	must.Pass(s.t, cmd.Start())
	for notes.Scan() {
		if _, key, found := strings.Cut(notes.Text(), "as order "); found {
			return sender{strings.Trim(key, `".`), func() { _, _ = cmd.Process.Kill(), cmd.Wait() }}
		}
	}
	s.t.Fatalf("%s sent nothing: %v", line, cmd.Wait())
	return sender{}
}

func TestAWalletDoesOnlyWhatItIsAsked(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Wallets: 30})
	wallets := 0
	run := func(name string, test func(t *testing.T, s shell, payee string)) {
		wallet := wallets
		wallets++
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, payee := newPayer(t, net, wallet)
			test(t, s, payee)
		})
	}
	run("an ID pays once, on one device or two", func(_ *testing.T, s shell, payee string) {
		pay := "wallet pay " + payee + " 5 --id rent"
		s.says(pay, "order rent")
		s.says(pay+" --wait final --json", `"status": "final"`, `"earlier": true`)
		s.fails("wallet pay "+payee+" 6 --id rent", "other terms")
		s.fails("wallet pay "+payee+" 6 --id=", "--id is empty")
		s.says(pay+" --record laptop", "FINAL")
		s.fails("wallet cancel rent --record third", "no such order", "--elsewhere")
		s.fails("wallet cancel rent --record third --elsewhere", "PAID", "too late")
		s.fails("wallet cancel rent", "PAID", "too late")
		s.says("wallet pending", "No orders are pending")
		s.hasFinal(payee, 5)
	})
	run("a padded ID costs no more", func(t *testing.T, s shell, payee string) {
		for _, args := range [][]string{{"wallet", "pay", payee, "5", "--id", "rent\r"}, {"wallet", "cancel", "other ", "--elsewhere"}} {
			if out, notes, err := s.run(args...); err != nil {
				t.Fatal(err, out, notes)
			}
		}
		s.hasFinal(strings.TrimSpace(s.says("wallet address")), int(net.Manifest.Balance-5-2*net.Genesis.Fee))
	})
	run("a command with no ID that was cut short is finished by its repeat", func(t *testing.T, s shell, payee string) {
		pay, lost := "wallet pay "+payee+" 5 --wait final", " --node "+swallowing(t, net.URLs[0])
		waiting := s.sending(pay + lost)
		s.says(pay) // an equal payment beside one that still runs is another debt
		waiting.kill()
		s.says(pay, "order "+waiting.key)
		s.hasFinal(payee, 10)

		waiting = s.sending(pay + lost)
		waiting.kill()
		s.says("wallet pending --wait", "No orders")
		s.fails(pay, "--id "+waiting.key)
		s.says(pay + " --id " + waiting.key)
		s.says(pay)
		s.hasFinal(payee, 20)
	})
	run("a reader that leaves early makes no repeat of the next payment", func(t *testing.T, s shell, payee string) {
		cmd := s.command("wallet", "pay", payee, "5")
		out := must.Get(cmd.StdoutPipe())
		must.Pass(t, cmd.Start())
		must.Get(out.Read(make([]byte, 1)))
		must.Pass(t, out.Close())
		_ = cmd.Wait()
		s.says("wallet pay " + payee + " 5")
		s.hasFinal(payee, 10)
	})
	for name, flags := range map[string]string{"text": "", "JSON": " --json"} {
		run("a command that could print no outcome is repeated, in "+name, func(t *testing.T, s shell, payee string) {
			cmd := s.command(strings.Fields("wallet pay " + payee + " 5" + flags)...)
			must.Pass(t, must.Get(cmd.StdoutPipe()).Close())
			if cmd.Run() == nil {
				t.Error("the command succeeded with no reader")
			}
			s.says("wallet pay " + payee + " 5 --wait final")
			s.hasFinal(payee, 5)
		})
	}
	run("advice can be pasted into a shell", func(t *testing.T, s shell, payee string) {
		pay := "wallet pay " + payee + " 5 --id Jo's-$25 --node " + swallowing(t, net.URLs[0])
		s.sending(pay).kill()
		s.fails(pay+" --timeout 1s", `with --id 'Jo'\''s-$25', which`, `cancel 'Jo'\''s-$25'`)
	})
	run("a cancel beats a payment that waits", func(t *testing.T, s shell, payee string) {
		s.fails("wallet pay "+payee+" 5 --id lost --timeout 2s --node "+swallowing(t, net.URLs[0]), "may still pay")
		s.says("wallet pending", "sent: it may pay")
		s.fails("wallet cancel lost typo", "nothing was cancelled")
		deaf := swallowing(t, net.URLs[0])
		s.fails("wallet cancel lost --timeout 2s --node " + deaf)
		_, notes, _ := s.run("wallet", "pay", payee, "5", "--id", "lost", "--timeout", "2s", "--node", deaf)
		if !strings.Contains(notes, "gave up") || strings.Contains(notes, "nothing was sent") {
			t.Errorf("a repeat that ran out of time said %q", notes)
		}
		s.says("wallet cancel lost", "lost CANCELLED")
		s.fails("wallet pay "+payee+" 5 --id lost", "was cancelled")
		s.says("wallet pay "+payee+" 7 --wait final", "FINAL")
		s.hasFinal(payee, 7)
	})
	run("a stopped payroll of the wrong file is not sent by another run", func(_ *testing.T, s shell, payee string) {
		s.write("wrong.csv", payrollOf(columns, payee, 100, 200))
		s.write("right.csv", payrollOf(columns, payee, 1, 2))
		s.losesRows(net, "wallet pay --file wrong.csv", "open or not sent 2")
		s.says("wallet pay --file right.csv", "paid now 2")
		s.fails("wallet cancel --name typo", "no payroll")
		s.says("wallet pending", `2 rows of the payroll "wrong" sent`)
		s.fails("wallet pending --wait --name right", "every payroll")
		s.says("wallet cancel --name wrong", "CANCELLED 2 PAID before the cancel 0")
		s.fails("wallet pay --file wrong.csv", "was cancelled", "--cancelled pay")
		s.fails("wallet pay --file wrong.csv --record laptop", "was cancelled")
		s.hasFinal(payee, 3)
	})
	run("rows that were paid under another name", func(t *testing.T, s shell, payee string) {
		s.write("pay.csv", payrollOf(columns, payee, 1, 2))
		s.says("wallet pay --file pay.csv --name 2027-02 --wait committed", "paid now 2")
		s.fails("wallet pay --file pay.csv --name 2027-2", `another payroll, "2027-02"`, "--repeated pay")
		s.write("renamed.csv", payrollOf("to,amount,number", payee, 1, 2))
		s.fails("wallet pay --file renamed.csv", "2 of its 2")
		s.write("pasted.csv", payrollOf(columns, payee, 4, 2))
		s.fails("wallet pay --file pasted.csv --name other", "1 of its 2")
		s.fails("wallet pay --file pasted.csv --name other --repeated skip", "give that one's --name")
		s.fails("wallet pay --file pasted.csv --name 2027-02", "--corrected")
		s.says("wallet pay --file pasted.csv --name 2027-02 --corrected", "paid now 1 paid earlier 1")
		s.says("wallet pay --file pay.csv --name 2027-03 --repeated pay", "paid now 2 paid earlier 0")
		s.says("wallet pay "+payee+" 5 --id rent --wait final", "FINAL")
		s.write("rent.csv", payrollOf(columns, payee, 5, 6))
		s.fails("wallet pay --file rent.csv --dry-run", `those match the order "rent"`, "take its row out")
		s.fails("wallet pay --file rent.csv --repeated pay", `by hand, as the order "rent"`, "--besides")
		s.hasFinal(payee, 15)
		s.says("wallet pay --file rent.csv --besides rent", "paid now 2")
		s.hasFinal(payee, 26)
	})
	run("next month's file of the same name", func(t *testing.T, s shell, payee string) {
		must.Pass(t, os.Mkdir(filepath.Join(s.dir, "february"), 0o700))
		s.write("payroll.csv", payrollOf(columns, payee, 1, 2))
		s.says("wallet pay --file payroll.csv", "paid now 2")
		s.fails("wallet pay --file payroll.csv", "give it a new --name")
		s.says("wallet pay --file payroll.csv --repeated skip", "paid now 0 paid earlier 2")
		s.fails("wallet pay --file payroll.csv", "give it a new --name")
		s.write("february/payroll.csv", payrollOf(columns, payee, 1, 2))
		s.fails("wallet pay --file february/payroll.csv", "give it a new --name")
		s.write("payroll.csv", payrollOf(columns, payee, 1, 2, 4))
		s.fails("wallet pay --file payroll.csv", "give it a new --name")
		s.says("wallet pay --file payroll.csv --repeated skip", "paid now 1 paid earlier 2")
		s.hasFinal(payee, 7)
	})
	run("next month's file with a raise", func(_ *testing.T, s shell, payee string) {
		s.write("payroll.csv", payrollOf(columns, payee, 1, 2))
		s.says("wallet pay --file payroll.csv", "paid now 2")
		s.write("payroll.csv", payrollOf(columns, payee, 1, 4))
		s.fails("wallet pay --file payroll.csv", "If this is the next payroll, give it a new --name.")
		s.says("wallet pay --file payroll.csv --name feb --repeated pay", "paid now 2")
		s.write("payroll.csv", payrollOf(columns, payee, 1, 4, 2))
		s.fails("wallet pay --file payroll.csv --name feb", `another payroll, "payroll"`)
		s.says("wallet pay --file payroll.csv --name feb --repeated pay", "paid now 1 paid earlier 2")
		s.says("wallet pay --file payroll.csv --name feb --record laptop", "paid now 0 paid earlier 3")
		s.hasFinal(payee, 10)
	})
	run("a cancel counts the rows that had paid", func(_ *testing.T, s shell, payee string) {
		s.write("pay.csv", payrollOf(columns, payee, 1))
		s.says("wallet pay --file pay.csv --name a", "paid now 1")
		s.write("pay.csv", payrollOf(columns, payee, 1, 2))
		s.losesRows(net, "wallet pay --file pay.csv --name a", "open or not sent 1")
		s.fails("wallet cancel --name a", "CANCELLED 1 PAID before the cancel 1", "too late for 1")
		s.hasFinal(payee, 1)
	})
	run("a cancel counts a row once, however many orders it took", func(_ *testing.T, s shell, payee string) {
		s.write("pay.csv", payrollOf(columns, payee, 1, 1))
		for range 2 {
			s.losesRows(net, "wallet pay --file pay.csv --duplicates pay --cancelled pay", "open or not sent 2")
			s.says("wallet cancel --name pay", "CANCELLED 2 PAID before the cancel 0")
		}
		s.says("wallet pay --file pay.csv --duplicates skip --cancelled pay", "paid now 1")
		s.fails("wallet cancel --name pay", "CANCELLED 1 PAID before the cancel 1")
		s.hasFinal(payee, 1)
	})
	run("a clerk who thinks better of paying duplicates", func(_ *testing.T, s shell, payee string) {
		s.write("pay.csv", payrollOf(columns, payee, 1, 2, 1))
		s.losesRows(net, "wallet pay --file pay.csv --duplicates pay", "open or not sent 3")
		s.fails("wallet pay --file pay.csv --duplicates skip", "wallet cancel --name")
		s.says("wallet cancel --name pay", "CANCELLED 3")
		s.says("wallet pay --file pay.csv --duplicates skip --cancelled pay", "paid now 2")
		s.hasFinal(payee, 3)
	})
	run("a preview, and doubts about the sheet", func(t *testing.T, s shell, payee string) {
		s.write("pay.csv", "March\n"+payrollOf(columns, payee, 1000, 2, 2))
		s.fails("wallet pay --file pay.csv --dry-run", "to pay now 3 their total 1,004 their fees 4", "duplicates 1 row, at line 5", "skipped line 1: March")
		s.says("wallet pay --file pay.csv --dry-run --duplicates skip --json", `"total": "1002"`, `"skipped": [ 1, 5 ]`)
		s.write("unclear.csv", strings.Join([]string{columns, payee + ",1,200"}, "\n"))
		s.fails("wallet pay --file unclear.csv", "line 2", "--as-read")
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
}

func TestTheLimitOnSigningEndsNoRepeat(t *testing.T) {
	slow.NeedsFaultsTag(t)
	t.Parallel()
	net := devnettest.Start(t, time.Minute)
	s, payee := newPayer(t, net, 0)
	pay := "wallet pay " + payee + " 5 --id lost --wait final"
	s.fails(pay+" --timeout 4s --node "+swallowing(t, net.URLs[0]), "may still pay")
	for range 2 {
		frozen := httptest.NewUnstartedServer(nil)
		t.Cleanup(frozen.Close)
		pay += " --node " + frozen.Listener.Addr().String()
	}
	s.says(pay+" --node "+net.URLs[0], "FINAL")
}

func TestAPayrollWhoseOutcomesCannotBeWrittenHoldsUpNothing(t *testing.T) {
	t.Parallel()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a folder in which not even root can make a file")
	}
	s, payee := newPayer(t, devnettest.Start(t, time.Minute), 0)
	s.write("pay.csv", payrollOf(columns, payee, 1))
	sheet := must.Get(os.Open(filepath.Join(s.dir, "pay.csv")))
	defer sheet.Close()
	s.fails(fmt.Sprintf("wallet pay --file /proc/%d/fd/%d --name jan", os.Getpid(), sheet.Fd()), "nothing was sent")
	s.says("wallet pending", "No orders")
}

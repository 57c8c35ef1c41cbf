package test

import (
	"testing"
	"time"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/tx"
)

func TestAPayrollsRowsAreListedInOrder(t *testing.T) {
	t.Parallel()
	site, net := openSite(t), devnettest.Start(t, time.Minute)
	payroll := client.Payroll{Name: "wages", Placed: time.Now()}
	for i := range uint64(1000) {
		payroll.Rows = append(payroll.Rows, tx.Transfer{To: devnettest.Wallet(9).Public(), Amount: 1 + i})
	}
	must.Get(net.Client().Wallet(devnettest.Wallet(0)).PayPayroll(net.Context, payroll))
	p := site.connect(t, net, 0, net.URLs[:3]...)
	p.await(`client.balance(bob).then(({balance}) => balance % 1000n === 500n)`)
	p.want(`Promise.all([false, true].map((newestFirst) => client.history(bob, { limit: 1000, newestFirst }))).then(([up, down]) =>
		up.rows.reduce((sum, row, i) => sum + (row.status === "final" && row.id === down.rows.at(-1 - i).id ? row.payment.amount : 0n), 0n))`, "500500")
}

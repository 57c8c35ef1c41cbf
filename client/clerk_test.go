package client

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
)

var clerkSeeds = flag.Uint64("clerk-seeds", 100, "how many seeds TestAClerk runs")

// Each month owes the amounts 1 to 3 once, and twins twice. A debt's reference is the same every month, or left out.
const (
	twins      = 4
	clerkSteps = 16
)

var monthlyDebts = []terms{{payee, 1, 10}, {payee, 2, 20}, {payee, 3, 30}, {payee, twins, 41}, {payee, twins, 42}}

// TestAClerk plays a clerk who forgets what has been paid, but answers truly what the wallet asks. Whatever the clerk
// and the faults do:
//   - no month's debt is paid twice;
//   - a command that ends well has paid each of its debts, or reports it as dropped or cancelled;
//   - what was cancelled under a name is not paid under it without a new yes;
//   - once the faults end, the wallet's advice leads to a month that is paid in full.
func TestAClerk(t *testing.T) {
	if testing.Short() {
		t.Skip("it is slow")
	}
	for seed := range *clerkSeeds {
		tell(t, fmt.Sprint(seed), func(s story) {
			c := &clerk{story: s, draw: rand.New(rand.NewPCG(seed, 0)), otherDir: s.TempDir(), signedBy: map[chain.Hash]*command{}}
			c.monthOf, c.calledOff = map[string]int{}, map[string]map[string]terms{}
			c.began = []chain.Time{chain.TimeOf(s.now())}
			for range clerkSteps {
				c.step()
				c.audit()
			}
			c.closeMonth()
		})
	}
}

type clerk struct {
	story
	draw *rand.Rand
	// steps and faults are the seed's favourites.
	steps, faults []int
	// otherDir is the book of the device that is not in use, and backup an old copy of this one's.
	otherDir string
	backup   []byte
	// began has each month's start, and monthOf the month of each name or ID.
	began   []chain.Time
	monthOf map[string]int
	// typed has the last command of each name or ID, and signedBy the one that signed each payment.
	typed    []*command
	signedBy map[chain.Hash]*command
	// calledOff has the orders that were cancelled under each name or ID.
	calledOff     map[string]map[string]terms
	archive, calm bool
}

// A command pays a sheet, or a single order whose ID is the Name.
type command struct {
	Payroll
	single     bool
	month      int
	duplicates Choice
}

func (c *clerk) month() int { return len(c.began) - 1 }

// favour draws from a few numbers of each seed's own, since a long story needs the same few steps or faults again and again.
func (c *clerk) favour(favourites *[]int, n, few int) int {
	for len(*favourites) < few {
		*favourites = append(*favourites, c.draw.IntN(n))
	}
	if c.draw.IntN(3) == 0 {
		return c.draw.IntN(n)
	}
	return (*favourites)[c.draw.IntN(few)]
}

// recall returns an earlier command, most often the latest sheet.
func (c *clerk) recall() command {
	for _, cmd := range slices.Backward(c.typed) {
		if !cmd.single && c.draw.IntN(3) > 0 {
			return *cmd
		}
	}
	return *c.typed[c.draw.IntN(len(c.typed))]
}

// edit pastes, removes or adds a row, or one's reference.
func (c *clerk) edit(old command) command {
	if old.single || old.month < c.month() {
		return c.sheet()
	}
	cmd := command{Payroll: Payroll{Name: old.Name, Source: old.Source, Orders: slices.Clone(old.Orders)}, month: old.month}
	debt := monthlyDebts[c.draw.IntN(twins-1)]
	if c.draw.IntN(2) == 0 || rowsOf(cmd.Orders, twins) > 0 { // beside twins, no answer about duplicates would be true
		cmd.Orders = slices.DeleteFunc(cmd.Orders, func(o Order) bool { return o.Amount == debt.amount })
	}
	if c.draw.IntN(4) > 0 || len(cmd.Orders) == 0 {
		cmd.Orders = append(cmd.Orders, c.row(debt))
	}
	return cmd
}

func (c *clerk) byHand(sheet command) {
	debt := monthlyDebts[sheet.Orders[c.draw.IntN(len(sheet.Orders))].Amount-1]
	if debt.amount == twins {
		debt = monthlyDebts[twins-c.draw.IntN(2)]
	}
	c.enter(command{Payroll: Payroll{Name: c.newName("id"), Orders: []Order{c.row(debt)}}, single: true, month: c.month()})
}

func (c *clerk) step() {
	switch n := c.favour(&c.steps, 24, 5); {
	case n < 4 || len(c.typed) == 0:
		c.enter(c.sheet())
	case n < 7:
		c.enter(c.edit(c.recall()))
	case n < 11:
		c.enter(c.recall())
	case n < 13:
		c.byHand(c.recall())
	case n < 15:
		sheet := c.recall()
		c.with(func() { c.unanchored = n == 13 }) // then no expiry can be proven
		c.waits(3 * DefaultExpiry)
		c.byHand(sheet)
		c.enter(sheet)
		c.recovers()
	case n < 18:
		c.cancel(c.recall().Name, c.draw.IntN(2) == 0)
	case n < 19:
		c.waits(3 * DefaultExpiry)
	case n < 21:
		c.nextMonth()
	case n < 22:
		c.Log("resumes")
		w, ctx := c.start(nil)
		_, _ = w.Resume(ctx, Final)
		c.recovers()
	case n < 23:
		c.changesBook()
	default:
		c.Log("backs up, and nodes may prune")
		c.backup, _ = os.ReadFile(c.wallet().path("book")) // if there is none, to put it back is to lose the book
		if c.draw.IntN(2) == 0 {
			c.prune()
		}
	}
}

func (c *clerk) row(debt terms) Order {
	return Order{To: debt.to, Amount: debt.amount, Reference: debt.reference * c.draw.Uint64N(2)}
}

func (c *clerk) newName(kind string) string {
	name := fmt.Sprintf("%s %d.%d", kind, c.month(), len(c.monthOf))
	c.monthOf[name] = c.month()
	return name
}

// sheet draws some of this month's debts, perhaps with a row pasted twice, under a name that may have been used.
func (c *clerk) sheet() command {
	cmd := command{month: c.month()}
	for _, i := range c.draw.Perm(twins)[:1+c.draw.IntN(twins)] {
		cmd.Orders = append(cmd.Orders, c.row(monthlyDebts[i]))
		if i+1 == twins {
			cmd.Orders = append(cmd.Orders, c.row(monthlyDebts[twins]))
		}
	}
	if rowsOf(cmd.Orders, twins) == 0 && c.draw.IntN(6) == 0 {
		cmd.Orders = append(cmd.Orders, c.row(monthlyDebts[cmd.Orders[0].Amount-1]))
	}
	c.draw.Shuffle(len(cmd.Orders), func(i, j int) { cmd.Orders[i], cmd.Orders[j] = cmd.Orders[j], cmd.Orders[i] })
	if i := c.draw.IntN(2*len(c.typed) + 1); i < len(c.typed) && !c.typed[i].single && c.typed[i].month == c.month() {
		cmd.Name, cmd.Source = c.typed[i].Name, c.typed[i].Source
	} else if c.draw.IntN(6) == 0 {
		cmd.Name, cmd.Source = "payroll", "payroll.csv"
	} else {
		cmd.Name = c.newName("sheet")
	}
	for key, row := range c.calledOff[cmd.Name] {
		if row.amount == twins { // in a new sheet, nothing says which of them it was
			delete(c.calledOff[cmd.Name], key)
		}
	}
	return cmd
}

func rowsOf(orders []Order, amount uint64) (n int) {
	for _, o := range orders {
		if o.Amount == amount {
			n++
		}
	}
	return n
}

func (c *clerk) waits(span time.Duration) {
	c.Log("waits", span)
	c.with(func() { c.ahead += span })
	time.Sleep(3 * time.Second)
}

func (c *clerk) nextMonth() {
	c.waits(2 * heldSpan)
	c.began = append(c.began, chain.TimeOf(c.now()))
	c.Log("begins month", c.month())
}

// changesBook waits first, since no book can see a payment that is in no block.
func (c *clerk) changesBook() {
	c.waits(3 * DefaultExpiry)
	switch path := c.wallet().path("book"); {
	case c.draw.IntN(2) == 0:
		c.Log("takes the other device")
		c.dir, c.otherDir = c.otherDir, c.dir
	case c.backup == nil:
		c.Log("loses the book")
		must.Pass(c, os.RemoveAll(path))
	default:
		c.Log("puts the backup back")
		must.Pass(c, os.WriteFile(path, c.backup, 0o600))
	}
	clear(c.calledOff) // a cancel speaks only for its own book
	c.forgetAnswers(func(cmd *command) {
		if cmd.IfRepeated == PayAnyway { // The standing answer would also cover payrolls that only this book has.
			cmd.IfRepeated = ""
		}
	})
}

func (c *clerk) forgetAnswers(forget func(*command)) {
	for _, cmd := range c.typed {
		forget(cmd)
	}
}

// start draws a fault, and returns a new process for a command.
func (c *clerk) start(cmd *command) (*Wallet, context.Context) {
	ctx, kill := context.WithCancel(c.within(30 * time.Second))
	w := c.process(cmd)
	fault, n := c.favour(&c.faults, 10, 2), c.draw.IntN(8)
	if c.calm {
		fault = -1
	}
	c.Cleanup(kill)
	c.with(func() {
		switch fault {
		case 0, 1, 2:
			c.Log("  no node keeps its payments")
			c.deaf = true
		case 3:
			c.Log("  the anchor is away")
			c.unanchored = true
		case 4:
			c.Log("  it stops at write", n/2)
			open, file := w.shelf.open, &stoppingFile{left: n / 2, saves: n%2 == 0, kill: kill}
			w.shelf.open = func() bookFile { file.bookFile = open(); return file }
		case 5, 6:
			c.Log("  the balance falls to", n)
			w.key = clerksKey{w.key, func(chain.Hash) { c.with(func() { c.head().account.Balance = uint64(n) }) }}
		}
	})
	return w, ctx
}

func (c *clerk) process(cmd *command) *Wallet {
	w := c.wallet()
	if c.archive {
		w = c.open(c.dir, "a", "archive")
	}
	w.key = clerksKey{c.payer, func(id chain.Hash) {
		c.with(func() { c.signedBy[id] = cmd })
	}}
	return w
}

// recovers ends a command's fault. The anchor may stay away, or come back during the next command.
func (c *clerk) recovers() {
	time.Sleep(2 * time.Second)
	back := time.Duration(c.draw.IntN(6)) * 10 * time.Second
	c.with(func() {
		c.deaf, c.head().account.Balance = false, 1000
		if c.unanchored {
			timer := time.AfterFunc(back, func() { c.with(func() { c.unanchored = false }) })
			c.Cleanup(func() { timer.Stop() })
		}
	})
}

type clerksKey struct {
	chain.Signer
	note func(chain.Hash)
}

func (k clerksKey) Sign(id chain.Hash) chain.Signature {
	k.note(id)
	return k.Signer.Sign(id)
}

// A stoppingFile kills its process at a write, which it may still save.
type stoppingFile struct {
	bookFile
	left  int
	saves bool
	kill  func()
}

func (f *stoppingFile) Append(pages ...page) error {
	return f.write(func() error { return f.bookFile.Append(pages...) })
}

func (f *stoppingFile) Replace(pages []page) error {
	return f.write(func() error { return f.bookFile.Replace(pages) })
}

func (f *stoppingFile) write(write func() error) error {
	f.left--
	if f.left >= 0 {
		return write()
	}
	if f.left == -1 && f.saves {
		_ = write() // the process never hears how it went
	}
	f.kill()
	return errCrashed
}

// paid returns a month's payments of an amount.
func (c *clerk) paid(month int, amount uint64) (orders []Order) {
	c.with(func() {
		for nonce := range c.users {
			b, i := c.user(uint64(nonce))
			if p := b.payments[i]; b.paid[i] && p.Amount == amount && c.signedBy[p.ID(c.ID)].month == month {
				orders = append(orders, Order{Amount: amount, Reference: p.Reference})
			}
		}
	})
	return orders
}

func timesOwed(amount uint64) int { return 1 + int(amount/twins) }

func (c *clerk) audit() {
	for month := range c.began {
		for _, debt := range monthlyDebts {
			paid := c.paid(month, debt.amount)
			named := slices.DeleteFunc(slices.Clone(paid), func(o Order) bool { return o.Reference != debt.reference })
			if len(paid) > timesOwed(debt.amount) || len(named) > 1 {
				c.Fatalf("TWICE: month %d has paid %s", month, listed(paid))
			}
		}
	}
}

func listed(orders []Order) (text string) {
	for _, o := range orders {
		text += fmt.Sprintf("%d/%d ", o.Amount, o.Reference)
	}
	return text
}

// cancel stops a payroll as 'wallet cancel --name' does, or one of its orders.
func (c *clerk) cancel(name string, whole bool) {
	var keys []string
	for _, e := range c.orders() {
		if e.In(name) || e.Key == name {
			keys = append(keys, e.Key)
		}
	}
	if !whole && len(keys) > 0 {
		keys = keys[c.draw.IntN(len(keys)):][:1]
	}
	c.Log("cancels", len(keys), "of", name)
	w, ctx := c.start(nil)
	outcomes, err := w.Cancel(ctx, keys...)
	c.recovers()
	for _, o := range outcomes {
		e := c.order(o.Key)
		c.Logf("  %d/%d is %s: %v", e.Amount, e.Reference, o.State, err)
		for _, under := range append([]string{e.Key, e.Payroll}, e.AlsoIn...) {
			if (o.State == Cancelled || o.State == Dropped) && (under == e.Key || e.StandsIn(under)) {
				if c.calledOff[under] == nil {
					c.calledOff[under] = map[string]terms{}
				}
				c.calledOff[under][e.Key] = e.rowTerms(under)
			}
		}
	}
	c.forgetAnswers(func(cmd *command) { cmd.IfCancelled = "" })
}

func (c *clerk) orders() (all []*Entry) {
	must.Pass(c, c.wallet().shelf.use(c.soon(), func(b *book) { all = b.entries(func(*Entry) bool { return true }) }))
	return all
}

func (c *clerk) order(key string) *Entry {
	for _, e := range c.orders() {
		if e.Key == key {
			return e
		}
	}
	return nil
}

func (c *clerk) closeMonth() {
	c.calm, c.archive = true, true
	c.waits(3 * DefaultExpiry)
	time.Sleep(time.Minute) // for the anchor
	all := command{Payroll: Payroll{Name: c.newName("closing")}, month: c.month()}
	for _, debt := range monthlyDebts {
		all.Orders = append(all.Orders, c.row(debt))
	}
	c.enter(all)
	for range 5 { // a row that is skipped for a dropped payment is reported, and paid by the next run
		c.enter(*c.typed[len(c.typed)-1])
	}
	c.audit()
	for _, debt := range monthlyDebts {
		if len(c.paid(c.month(), debt.amount)) < timesOwed(debt.amount) {
			c.Fatalf("STUCK: %d is still owed", debt.amount)
		}
	}
}

package httpapi

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/payments/archive"
	"harbor.example/kestrel/internal/payments/history/historytest"
	"harbor.example/kestrel/keys"
)

// A stage is a node whose chain has a payment and an order in each state. All pay the shop, which is wallet 1.
type stage struct {
	*testNode
	interruption
	shop chain.Key
	// past is the node's archive, if it has one, and whole is where that fills in from.
	past, whole *archive.Archive

	oldest, final, reverted, committed chain.Payment
	paidLongAgo, paid, lapsed, row     chain.Order
	// early lies between the first two batches.
	early chain.Time
	// forks has the true blocks.
	forks map[chain.Fork][]chain.Certificate
}

type keeping string

const (
	keepsAll       keeping = "a node with every block"
	hasPruned      keeping = "a node that has pruned"
	archivesAll    keeping = "an archive"
	archiveIsShort keeping = "an archive that lacks its past"
)

func newStage(t *testing.T, keeps keeping) *stage {
	c := historytest.New(8, chain.TimeOf(time.Now()))
	s := &stage{shop: c.Wallets[1].Public()}
	c.WrappedStore = gappedStore{c.Store, &s.interruption}
	c.Restart()
	s.testNode = serveChain(t, c)
	s.paidLongAgo, s.lapsed, s.oldest = s.Order(2, "", "paid"), s.Order(2, "", "lapsed"), s.Pay(0, 1, 1, 0)
	s.settle(s.oldest, s.PayOrder(s.paidLongAgo, 2))
	s.early = s.Now.Add(time.Second)
	s.tick(chain.OrderLife + time.Minute)
	s.paid = s.Order(2, "", "paid just now")
	s.settle(s.Pay(0, 1, 4, 1), s.PayOrder(s.paid, 512))
	s.final, s.reverted, s.committed, s.row = s.Pay(0, 1, 8, 2), s.Pay(3, 1, 16, 0), s.Pay(4, 1, 32, 0), s.Order(5, "payroll", "row")
	s.settle(s.final)
	s.Commit(s.reverted)
	s.Reset()
	s.settle()
	s.Commit(s.committed)
	s.forks = map[chain.Fork][]chain.Certificate{s.Head().Fork: slices.Clone(s.Blocks)}

	open := func() *archive.Archive {
		return must.Get(archive.Open(t.Context(), archive.Config{Genesis: s.Genesis, Verifier: keys.Verifier{}, Dir: disk.NewMemory()}))
	}
	if keeps == archivesAll || keeps == archiveIsShort {
		s.whole = open()
		must.Pass(t, s.whole.Writer.Take(t.Context(), recent{s.server.reader}, 0))
		s.past = map[keeping]*archive.Archive{archivesAll: s.whole, archiveIsShort: open()}[keeps]
	}
	if keeps != keepsAll {
		s.Prune(2)
	}
	s.stop()
	s.interrupt(&s.interruption, s.past)
	s.server.Now = func() chain.Time { return s.early.Add(chain.OrderLife + time.Minute) }
	return s
}

// decideAll commits a block that changes what every open question should be answered.
func (s *stage) decideAll() {
	s.tick(time.Second)
	s.Commit(s.reverted, s.PayOrder(s.lapsed, 64), s.PayOrder(s.row, 128), s.Signed(s.row.Stop(s.Now.Seconds())))
	s.tick(time.Second)
	s.Commit()
}

var happenings = map[string]func(*stage){
	"a block":       (*stage).decideAll,
	"a final block": func(s *stage) { s.decideAll(); s.Finalize(s.Head().Height) },
	"a prune":       func(s *stage) { s.Prune(s.Final) },
	"a reset":       func(s *stage) { s.Reset(); s.Commit(s.Pay(4, 1, 256, 0), s.reverted) },
	"a backfill":    func(s *stage) { must.Do(s.past.Writer.Take(s.t.Context(), s.whole, 0)) },
}

// A question is a call, and a check of its answer.
type question struct {
	path  string
	body  []byte
	check func(*verdictOn)
}

var questions = map[string]func(*stage) question{
	"the oldest receipt":  func(s *stage) question { return s.askReceipt(s.oldest) },
	"a final receipt":     func(s *stage) question { return s.askReceipt(s.final) },
	"a committed receipt": func(s *stage) question { return s.askReceipt(s.committed) },
	"a reverted receipt":  func(s *stage) question { return s.askReceipt(s.reverted) },
	"a post again":        func(s *stage) question { return s.postAgain(s.final) },
	"a final proof":       func(s *stage) question { return s.askProof(s.final) },
	"a committed proof":   func(s *stage) question { return s.askProof(s.committed) },
	"a final nonce":       func(s *stage) question { return s.askNonce(s.final) },
	"a committed nonce":   func(s *stage) question { return s.askNonce(s.committed) },
	"a reverted nonce":    func(s *stage) question { return s.askNonce(s.reverted) },
	"what is unanchored":  func(s *stage) question { return s.askUnanchored(s.reverted) },
	"an old order":        func(s *stage) question { return s.askOrder(s.paidLongAgo) },
	"a paid order":        func(s *stage) question { return s.askOrder(s.paid) },
	"a lapsed order":      func(s *stage) question { return s.askOrder(s.lapsed) },
	"a row":               func(s *stage) question { return s.askOrder(s.row) },
	"a posted order":      func(s *stage) question { return s.postLapsed() },
	"a payer's orders":    (*stage).askOrders,
	"a balance":           (*stage).askBalance,
	"a balance's proof":   (*stage).askProvenBalance,
	"the latest block":    func(s *stage) question { return s.askBlock("latest") },
	"a block by its hash": func(s *stage) question { return s.askBlock(new(s.Head()).Hash().String()) },
	"a page":              func(s *stage) question { return s.askPage(pageQuery{}) },
	"the newest page":     func(s *stage) question { return s.askPage(pageQuery{newest: true}) },
	"a final page":        func(s *stage) question { return s.askPage(pageQuery{final: true}) },
	"the chain's start":   func(s *stage) question { return s.askPage(pageQuery{final: true, fromStart: true}) },
	"a page since":        func(s *stage) question { return s.askPage(pageQuery{final: true, since: s.Genesis.Time}) },
	"a page until":        func(s *stage) question { return s.askPage(pageQuery{final: true, until: s.early}) },
	"a watchlist":         func(s *stage) question { return s.askPage(pageQuery{final: true, watched: true}) },
}

func TestEveryAnswerIsTrueWhateverComesBetweenItsReads(t *testing.T) {
	slow.NeedsFaultsTag(t)
	for name, ask := range questions {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, keeps := range []keeping{keepsAll, hasPruned, archivesAll, archiveIsShort} {
				for what, happen := range happenings {
					if (what == "a backfill") != (keeps == archiveIsShort) {
						continue
					}
					for gap, came := 0, true; came && !t.Failed(); gap++ {
						t.Run(fmt.Sprintf("at %s with %s in gap %d", keeps, what, gap), func(t *testing.T) {
							came = false
							came = newStage(t, keeps).askDuring(ask, happen, gap)
						})
					}
				}
			}
		})
	}
}

// askDuring reports whether the call had as many gaps.
func (s *stage) askDuring(ask func(*stage) question, happen func(*stage), gap int) (came bool) {
	q, method := ask(s), http.MethodGet
	if q.body != nil {
		method = http.MethodPost
	}
	s.mu.Lock()
	s.event, s.gapsLeft = func() { happen(s) }, gap
	s.mu.Unlock()
	got := s.do(method, q.path, q.body)
	s.mu.Lock()
	if s.gapsLeft = 1 << 30; s.ended != nil {
		came = true
	}
	s.mu.Unlock()
	s.gap()
	s.forks[s.Head().Fork] = s.Blocks
	v := &verdictOn{stage: s, answer: got, covers: must.Get(api.ParseCoverage(got.header.Get(api.CoverageHeader)))}
	if got.status == http.StatusGone {
		v.want(v.covers.FirstHeight > 1, "nothing is gone")
	} else {
		q.check(v)
	}
	return came
}

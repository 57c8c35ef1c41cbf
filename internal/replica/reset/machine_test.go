package reset

import (
	"slices"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/peer/wire"
	"harbor.example/kestrel/internal/replica/alarm"
	"harbor.example/kestrel/internal/replica/peers"
	"harbor.example/kestrel/internal/replica/reset/orphan"
	"harbor.example/kestrel/internal/replica/reset/replay"
	"harbor.example/kestrel/internal/replica/reset/view"
	"harbor.example/kestrel/internal/replica/reset/view/viewtest"
)

type rig struct {
	*viewtest.Rig
	*Machine
	t    *testing.T
	out  Output
	asks []peers.Ask
}

func newRig(t *testing.T) *rig {
	r, self := &rig{Rig: viewtest.New(), t: t}, viewtest.Key(11)
	r.Machine = New(Config{
		Self: self, Anchor: r.Rig, Batches: r.Rig, Peers: peers.New(self, &alarm.Alarm{}, 1),
		IdlePace: func() time.Duration { return time.Second }, Latest: func() chain.Time { return 0 },
	}, 1, r.Now)
	r.OnCommit, r.OnChange = func() { r.Committed(r.Head, r.Now) }, func() { r.Changed(r.Head) }
	r.OnStep = func() {
		r.out = r.Step(Input{Now: r.Now, Head: r.Head, Links: 4, Replay: replay.Input{Final: r.Head, Published: true}})
		r.asks = append(r.asks, r.out.Asks...)
	}
	r.OnCommit()
	r.Settle()
	return r
}

func (r *rig) report(from byte, report wire.Report) Output {
	report.Fork = 1
	must.Pass(r.t, r.OnReport(viewtest.Key(from), &report, r.Now))
	r.Settle()
	return r.out
}

func claim(cert *chain.Certificate) []chain.Certificate {
	return []chain.Certificate{{Header: cert.Header, Round: cert.Round, Step: cert.Step}}
}

// asked takes the requests of one kind that have gathered.
func (r *rig) asked(kind wire.Kind) []peers.Ask {
	asks := slices.DeleteFunc(r.asks, func(a peers.Ask) bool { return a.Want.Kind != kind })
	r.asks = nil
	return asks
}

func (r *rig) expectFresh(want view.Verdict, when string) {
	r.t.Helper()
	if got := r.Carry.Judge(chain.Header{Tip: chain.BatchRef{ID: chain.Hash{9}, Seq: r.Head.Tip.Seq + 1}}); got != want {
		r.t.Fatalf("%s, the verdict on a fresh batch is %d, want %d", when, got, want)
	}
}

func TestClaimIsPulledOnceAndCountsOnlyWhenKnown(t *testing.T) {
	r := newRig(t)
	headers, cert := r.Run(2, 1)
	for from := range byte(4) {
		r.report(1+from, wire.Report{Orphans: claim(cert)})
	}
	r.expectFresh(view.Wait, "with a claim that is not proven")
	r.Wait(50 * time.Millisecond)
	first := r.asked(wire.WantReport)
	r.Wait(peers.RetrySmall)
	if second := r.asked(wire.WantReport); len(first) != 1 || len(second) != 1 {
		t.Fatalf("asked %v and then %v", first, second)
	}
	whole := wire.Report{Orphans: []chain.Certificate{*cert}}
	if checks := len(r.report(1, whole).Checks) + len(r.report(2, whole).Checks); checks != 1 {
		t.Fatalf("one certificate is checked %d times", checks)
	}
	r.Keep(cert)
	r.Reports.Checked(viewtest.Key(1), true)
	if r.Settle(); len(r.out.Checks) > 0 || r.Carry.Progress().Lacks != cert.Header.Tip || !r.Carry.Progress().Reported {
		t.Fatalf("%d more checks, and %+v", len(r.out.Checks), r.Carry.Progress())
	}
	r.Learn(headers, false)
	if r.Carry.Goal() != cert.Header.Tip || r.Carry.Judge(chain.Header{Carrying: true, Tip: headers[0].Ref()}) != view.Accept {
		t.Errorf("the carry is at %+v", r.Carry.Progress())
	}
	if own := r.Own.Report(false, false); len(own.Orphans) != 1 || own.Orphans[0].Signatures != nil || cert.Signatures == nil {
		t.Errorf("its own report is %+v", own)
	}
}

func TestAClosedCarryKeepsItsOrphansAndTakesAHigherRival(t *testing.T) {
	r := newRig(t)
	headers, cert := r.Run(8, 1)
	r.Learn(headers, true)
	r.Keep(cert)
	r.Idle(25)
	parting := headers[3]
	parting.Time++
	r.Learn([]chain.BatchHeader{parting}, true)
	for i := range chain.Height(orphan.KeptPerFork + 1) {
		rival := *cert
		rival.Header.Height, rival.Header.Tip = cert.Header.Height+1+i, chain.BatchRef{ID: chain.Hash{byte(i)}}
		if i == orphan.KeptPerFork {
			rival.Header.Tip = parting.Ref()
		}
		r.Keep(&rival)
	}

	r.expectFresh(view.Refuse, "with orphans held")
	if own := r.Own.Report(false, false); !own.Insists || own.Orphans[0].Header != cert.Header {
		t.Errorf("its report is %+v", own)
	}
	if r.Carry.Judge(chain.Header{Carrying: true, Tip: parting.Ref()}) != view.Accept {
		t.Error("it refuses the rival, which another voter may insist on")
	}
	r.Commit(parting.Ref())
	r.expectFresh(view.Accept, "once the rival is carried")
}

func TestEveryOrphanGetsATurnInACrowdedReport(t *testing.T) {
	const forks = 40
	r := newRig(t)
	r.Open(forks, r.Now)
	r.Head = chain.Header{Fork: forks, Height: 12, Tip: r.Checkpoint.Tip}
	for fork := range chain.Fork(forks) {
		_, cert := r.Run(2, chain.Time(fork))
		cert.Header.Fork, cert.Header.Cursor, cert.Header.SetCursor = fork, viewtest.NewCursor, viewtest.NewCursor
		r.Keep(cert)
	}
	listed := map[chain.Fork]bool{}
	for range 3 {
		r.Wait(reportTurn)
		for _, cert := range r.Own.Report(false, false).Orphans {
			listed[cert.Header.Fork] = true
		}
	}
	if len(listed) != forks {
		t.Errorf("it listed %d of %d", len(listed), forks)
	}
}

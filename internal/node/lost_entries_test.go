//go:build faults

package node

import (
	"errors"
	"net/http"
	"net/http/httputil"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/keyring"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/node/home"
	"harbor.example/kestrel/internal/replica"
	"harbor.example/kestrel/internal/replica/signer"
	"harbor.example/kestrel/keys"
)

// A latecomer is a cluster whose node 0 alone has read a registration, and any resets that followed. Everything is stopped.
type latecomer struct {
	*cluster
	operator *remote.Client
	// first is the receipt of a payment that is final.
	first string
	// lastStatus is what node 0 told clients just before it stopped.
	lastStatus api.Status
	// refusesHandBack keeps node 0 from its waiver, and hidesStart keeps from all what the anchor says once it signs.
	refusesHandBack, hidesStart atomic.Bool
}

func newLatecomer(t *testing.T, lostResets int, epoch time.Duration) *latecomer {
	c := &latecomer{cluster: newClusterOf(t, 4, 0, epoch)}
	c.operator = remote.NewClient(c.plan.AnchorURL(), chain.Key{})
	t.Cleanup(c.operator.Close)
	var saved atomic.Uint64
	c.throughProxy(func(anchor *httputil.ReverseProxy) http.Handler {
		anchor.ModifyResponse = func(*http.Response) error {
			if c.hidesStart.Load() && c.anchorSigns() {
				return errors.New("hidden")
			}
			return nil
		}
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if q := r.URL.Query(); q.Has("saved") && q.Get("reader") == c.homes[0].Key.Public().String() {
				saved.Store(must.Get(strconv.ParseUint(q.Get("saved"), 10, 64)))
				if r.Method == http.MethodPost && c.refusesHandBack.Load() {
					http.NotFound(w, r)
					return
				}
			}
			anchor.ServeHTTP(w, r)
		})
	})
	stopAnchor := c.startEmptyAnchor(anchor.Period{})
	stops := []func(){c.start(0), c.start(1), c.start(2), c.start(3)}
	await(c.cluster, 0, "/v1/status", voting)
	c.first = c.pay(0, 0)
	await(c.cluster, 0, c.first, final)
	for _, stop := range stops[1:] {
		stop()
	}
	for i := range max(lostResets, 1) {
		c.restake(uint64(i))
		await(c.cluster, 0, "/v1/overview", func(s replica.Status) bool { return int(s.Fork) == min(i+1, lostResets) })
	}
	entries := must.Get(c.operator.Status(t.Context())).Entries
	await(c.cluster, 0, "/v1/status", func(s api.Status) bool {
		c.lastStatus = s
		return saved.Load() >= entries
	})
	stops[0]()
	stopAnchor()
	return c
}

func (c *latecomer) restake(nonce uint64) {
	stake := chain.Registration{Stake: 101, Nonce: nonce, Address: c.plan.Genesis.Validators[0].Address}
	stake.Sign(c.plan.Genesis.ChainID(), c.homes[0].Key)
	must.Get(c.operator.RegisterAll(c.Context(), []chain.Registration{stake}, c.plan.Token))
}

func (c *latecomer) anchorSigns() bool {
	status, err := c.operator.Status(c.Context())
	return err == nil && status.Waiting == ""
}

// goOnWithoutIt restores the anchor, and returns the receipt of a payment that is final without node 0.
func (c *latecomer) goOnWithoutIt() (second string, stopAnchor, stopOther func()) {
	stopAnchor, stopOther = c.startEmptyAnchor(anchor.Period{}), c.start(1)
	c.start(2)
	c.start(3)
	await(c.cluster, 1, "/v1/status", voting)
	second = c.pay(1, 1)
	await(c.cluster, 1, second, final)
	return second, stopAnchor, stopOther
}

func (c *latecomer) awaitFinal(receipts ...string) {
	for _, receipt := range receipts {
		await(c.cluster, 0, receipt, final)
	}
}

func TestANodeThatHoldsLostEntriesComesBackByItself(t *testing.T) {
	for lostResets, epoch := range []time.Duration{time.Minute, 2 * time.Second, 2 * time.Second} {
		t.Run(strconv.Itoa(lostResets), func(t *testing.T) {
			c := newLatecomer(t, lostResets, epoch)
			second, _, stopOther := c.goOnWithoutIt()
			stopHolder := c.start(0)
			await(c.cluster, 0, "/v1/status", voting)
			stopHolder()
			c.start(0)
			await(c.cluster, 0, "/v1/status", voting)
			stopOther()
			c.awaitFinal(c.first, second, c.pay(0, 2))
			if fork := must.Get(c.operator.Status(t.Context())).Fork; fork != 0 {
				t.Errorf("the fork is %d", fork)
			}
		})
	}
}

func TestANewKeyDoesNotMakeALostEntryAFalseHistory(t *testing.T) {
	c, next := newLatecomer(t, 0, time.Minute), keys.Generate()
	c.laterKeys = keyring.New(c.plan.AnchorKey, next)
	second, _, _ := c.goOnWithoutIt()
	change := must.Get(c.operator.ProposeRules(t.Context(), c.plan.Token, chain.Settings{"anchor_key": next.Public().String()}, 0)).Proposal.ID
	for _, h := range c.homes[1:] {
		must.Get(c.operator.ApproveRules(t.Context(), change, h.Key))
	}
	await(c.cluster, 1, "/v1/handovers", func(h api.Handovers) bool { return len(h.Handovers) == 1 })
	c.refusesHandBack.Store(true)
	c.start(0)
	time.Sleep(challengeEvery + 5*lastRetry) // so that it has learnt of the new key before its waiver comes
	c.refusesHandBack.Store(false)
	c.awaitFinal(c.first, second)
	if aside := must.Get(filepath.Glob(filepath.Join(c.homes[0].Dir, "*", "retired-*"))); len(aside) > 0 {
		t.Errorf("it set true history aside, in %v", aside)
	}
}

func TestClientsHearNothingOfALostReset(t *testing.T) {
	c := newLatecomer(t, 1, 2*time.Second)
	second, _, _ := c.goOnWithoutIt()
	c.start(0)
	c.awaitFinal(c.first, second)
	await(c.cluster, 0, "/v1/status", func(s api.Status) bool {
		if before := c.lastStatus; before.Ready && s.Ready && s.Fork < before.Fork {
			t.Errorf("it is ready on fork %d, after it was ready on fork %d", s.Fork, before.Fork)
		}
		return s.Ready
	})
	await(c.cluster, 0, "/v1/resets", func(r api.Resets) bool {
		if len(r.Resets) > 0 {
			t.Errorf("it lists the resets %+v", r.Resets)
		}
		return true
	})
}

func takesPayments(s api.Status) bool { return voting(s) && !s.CutOff }

// Before its waiver comes, node 0 takes a block that has the registration, on the word of its lost entry.
func TestALostRegistrationThatIsSentAgainStrandsNoNode(t *testing.T) {
	c := newLatecomer(t, 0, time.Minute)
	second, _, stopOther := c.goOnWithoutIt()
	c.restake(0)
	c.refusesHandBack.Store(true)
	c.start(0)
	await(c.cluster, 0, "/v1/overview", func(s replica.Status) bool { return s.Included == 1 })
	c.refusesHandBack.Store(false)
	await(c.cluster, 0, "/v1/status", takesPayments)
	stopOther()
	c.awaitFinal(c.first, second, c.pay(0, 2))
}

func TestANodeThatMissedARestoreCountsInTheNextRollCall(t *testing.T) {
	c := newLatecomer(t, 0, time.Minute)
	second, stopAnchor, stopOther := c.goOnWithoutIt()
	await(c.cluster, 2, second, final)
	await(c.cluster, 3, second, final)
	stopOther()
	stopAnchor()
	c.startEmptyAnchor(anchor.Period{})
	c.start(0)
	await(c.cluster, 0, "/v1/status", takesPayments)
	c.awaitFinal(c.first, second, c.pay(0, 2))
}

// Node 0 comes back after the roll call has ended, and before the others have read how.
func TestNodesThatHaveAnsweredARollCallTakeNoLostResetFromAPeer(t *testing.T) {
	c := newLatecomer(t, 1, 2*time.Second)
	c.hidesStart.Store(true)
	c.startEmptyAnchor(anchor.Period{})
	for i := 1; i < 4; i++ {
		c.start(i)
	}
	await(c.cluster, 1, "/v1/status", func(api.Status) bool { return c.anchorSigns() })
	c.start(0)
	await(c.cluster, 1, "/v1/overview", func(s replica.Status) bool { return s.StakeByFork[1] > 0 })
	time.Sleep(2 * time.Second)
	await(c.cluster, 1, "/v1/overview", func(s replica.Status) bool { return s.Fork == 0 })
	c.hidesStart.Store(false)
	await(c.cluster, 0, "/v1/status", takesPayments)
	c.awaitFinal(c.first, c.pay(0, 1))
}

// The restore loses the joiner's registration and its start. It must not vote by those, though the registration is posted again.
func TestAJoinerWhoseStartWasLostAsksForItAgain(t *testing.T) {
	const joiner = 3
	c := newCluster(t, 3, 1)
	c.homes[joiner].Config.Anchor.Relay = false
	var cut atomic.Bool
	var read atomic.Uint64
	c.throughProxy(func(anchor *httputil.ReverseProxy) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if q := r.URL.Query(); q.Has("from") && q.Get("reader") == c.homes[joiner].Key.Public().String() {
				if read.Store(must.Get(strconv.ParseUint(q.Get("from"), 10, 64))); cut.Load() {
					http.NotFound(w, r)
					return
				}
			}
			anchor.ServeHTTP(w, r)
		})
	})
	stopAnchor, operator := c.startEmptyAnchor(anchor.Period{}), remote.NewClient(c.plan.AnchorURL(), chain.Key{})
	defer operator.Close()
	stops := []func(){c.start(0), c.start(1), c.start(2)}
	c.start(joiner)
	await(c, joiner, "/v1/status", func(s api.Status) bool { return s.Ready && s.FinalHeight > 0 })
	for _, stop := range stops {
		stop()
	}
	join := chain.Registration{Stake: 100}
	join.Sign(c.plan.Genesis.ChainID(), c.homes[joiner].Key)
	must.Get(operator.Register(t.Context(), join, c.plan.Token))
	await(c, joiner, "/v1/status", func(api.Status) bool {
		return slices.ContainsFunc(must.Get(operator.AllEntries(t.Context())), func(e anchor.Entry) bool {
			return e.Started != nil && *e.Started == join.Key && e.Index < read.Load()
		})
	})
	cut.Store(true)
	stopAnchor()

	c.startEmptyAnchor(anchor.Period{})
	stopOther := c.start(0)
	c.start(1)
	c.start(2)
	await(c, 0, "/v1/status", takesPayments)
	must.Get(operator.Register(t.Context(), join, c.plan.Token))
	await(c, joiner, "/v1/status", func(s api.Status) bool { return s.Ready && !s.CutOff })
	receipt := c.pay(joiner, 0)
	await(c, 1, receipt, final)
	await(c, joiner, "/v1/status", func(s api.Status) bool {
		if s.Voting {
			t.Error("it votes by a start that the anchor has lost")
		}
		return true
	})
	cut.Store(false)
	await(c, joiner, receipt, final)
	await(c, joiner, "/v1/status", takesPayments)
	await(c, joiner, c.pay(joiner, 1), final) // and so is its seat
	stopOther()
	await(c, joiner, "/v1/status", takesPayments)
	await(c, joiner, c.pay(joiner, 2), final)
}

func TestAReaderOfALostResetVotesAgainThoughItsDataIsLost(t *testing.T) {
	c := newLatecomer(t, 1, 2*time.Second)
	_, _, stopOther := c.goOnWithoutIt()
	must.Do(os.RemoveAll(c.homes[0].Path(home.DataDir)))
	c.start(0)
	await(c.cluster, 0, "/v1/status", func(s api.Status) bool { return takesPayments(s) && s.Fork == 0 })
	stopOther()
	c.awaitFinal(c.pay(0, 2))
}

// Once its whole disk is gone nothing shows the lost fork, so it must never have signed for that.
func TestAWipedReaderOfALostResetSignsForNoLowerFork(t *testing.T) {
	c := newLatecomer(t, 1, 2*time.Second)
	signerDir := c.homes[0].Path(home.SignerDir)
	record := must.Get(signer.Open(must.Get(disk.OS(signerDir)), disk.NewMemory(), c.plan.Genesis.ChainID(), c.homes[0].Key))
	signed := record.Record().Last.Position
	must.Do(record.Close())

	_, _, stopOther := c.goOnWithoutIt()
	must.Do(errors.Join(os.RemoveAll(c.homes[0].Path(home.DataDir)), os.RemoveAll(signerDir)))
	c.start(0)
	await(c.cluster, 0, "/v1/status", takesPayments)
	stopOther()
	c.awaitFinal(c.pay(0, 2))
	if fork := must.Get(c.operator.Status(t.Context())).Fork; fork < signed.Fork {
		t.Errorf("it has signed on fork %d, after signing at %s", fork, signed)
	}
}

package server

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/anchor/anchortest"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// ruleStep posts a step, and checks that the answer has some words in it.
func (r *restart) ruleStep(step string, body any, words string) {
	r.Helper()
	answer := r.send(r.Context(), http.MethodPost, "/v1/rules/"+step, remote.JSONType, must.Get(json.Marshal(body)))
	if !strings.Contains(answer.Body.String(), words) {
		r.Fatalf("%s %+v: got %s, want %q", step, body, answer.Body, words)
	}
}

func (r *restart) rules() (rules api.Rules) {
	synctest.Wait()
	must.Pass(r, json.Unmarshal(r.get("/v1/rules").Body.Bytes(), &rules))
	return rules
}

func (r *restart) propose(name, value string, notice time.Duration) chain.Hash {
	r.Helper()
	r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{name: value}, NoticeMS: notice.Milliseconds()}, `"proposal"`)
	return r.rules().Proposal.ID
}

func (r *restart) approval(id chain.Hash, validator int) remote.RuleApproval {
	return remote.RuleApproval{ID: id, Approval: chain.Approve(id, r.Key(validator))}
}

func (r *restart) approve(id chain.Hash, validators ...int) {
	r.Helper()
	for _, i := range validators {
		r.ruleStep("approvals", r.approval(id, i), `"in_force"`)
	}
}

// saveAll has validators poll with the whole log on their disks.
func (r *restart) saveAll(validators ...int) {
	synctest.Wait()
	log := r.latest.Load().Log()
	for _, i := range validators {
		r.get(remote.Holding{Len: log.Len(), Saved: log.Len(), Hash: log.Hash(), Able: true}.SignedBy(r.ID, r.Key(i)).Path())
	}
}

func TestAChangeWaitsForAQuorumThatIsUpThenForItsDateAndItsCopies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begun(t, anchortest.New(4, 8, time.Hour))
		time.Sleep(remote.PollLife)
		id := r.propose("block_interval", "2s", time.Minute)
		r.saveAll(0, 1, 3)
		if r.approve(id, 0, 1, 1, 2); r.rules().Proposal.ApprovedStake != 300 || !strings.Contains(r.rules().Proposal.Waiting, "200 has approved it and is up") {
			t.Fatalf("got %+v", r.rules().Proposal)
		}
		r.saveAll(2)
		r.saveAll(0, 1)
		r.ruleStep("withdrawals", remote.RuleWithdrawal{ID: id}, "only another change can undo it")
		time.Sleep(2 * time.Minute)
		if e := r.rules().Changes[0]; e.Begun || !strings.Contains(e.Waiting, "saved") {
			t.Fatalf("got %+v", e)
		}
		if r.saveAll(2); r.rules().InForce["block_interval"] != "2s" {
			t.Fatalf("got %+v", r.rules())
		}

		r.saveAll(0, 1, 2)
		r.approve(r.propose("block_interval", "3s", time.Minute), 0, 1, 2, 3)
		r.saveAll(0, 1, 2)
		for _, want := range []string{"2s", "3s"} {
			if time.Sleep(59 * time.Second); r.rules().InForce["block_interval"] != want {
				t.Fatalf("got %+v, want %s", r.rules(), want)
			}
		}
	})
}

func TestBadStepsOfAChangeAreRefusedWithTheirCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begun(t, anchortest.New(4, 8, time.Hour))
		r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{"epoch": "60m"}}, "changes nothing")
		r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{"epoch": "0s"}}, "epoch is 0s")
		r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{"fee_account": "aB" + r.Key(1).Public().String()[2:]}}, "fails the checksum")
		r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{"epoch": "1m"}, NoticeMS: -1}, "the notice is")
		r.ruleStep("proposals", map[string]any{"set": chain.Settings{"epoch": "1m"}}, `"notice_ms":4200000`)
		id := r.rules().Proposal.ID
		if again := r.propose("epoch", "60s", chain.DefaultNotice); again != id {
			t.Error("a repeated call made another proposal")
		}
		for _, step := range []string{"proposals", "withdrawals"} {
			if code := r.callAs("guess", http.MethodPost, "/v1/rules/"+step, struct{}{}); code != http.StatusUnauthorized {
				t.Errorf("%s with no token got %d", step, code)
			}
		}
		r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{"epoch": "2m"}}, "withdraw it first")
		r.ruleStep("approvals", r.approval(id, outsider), "not in the validator set")
		r.ruleStep("approvals", remote.RuleApproval{ID: id, Approval: chain.Approve(r.ID, r.Key(0))}, "not signed by its key")
		r.ruleStep("withdrawals", remote.RuleWithdrawal{ID: r.ID}, "not the open proposal")
		r.saveAll(0, 1, 2)
		r.ruleStep("withdrawals", remote.RuleWithdrawal{ID: id}, `"changes":[]}`)
		r.saveAll(0, 1, 2)
		r.ruleStep("withdrawals", remote.RuleWithdrawal{ID: id}, `"copied":true`)
		r.ruleStep("approvals", r.approval(id, 0), "not the open proposal")
	})
}

func TestAShorterEpochMovesNoPublishedDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begun(t, anchortest.New(4, 8, time.Minute))
		deadline := must.Get(r.server.register(t.Context(), []chain.Registration{r.Registration(4, 1, 0)}))[0].Deadline
		r.saveAll(0, 1, 2)
		r.approve(r.propose("epoch", "5s", 0), 0, 1, 2)
		r.saveAll(0, 1, 2)
		time.Sleep(2*time.Minute + time.Second)
		if log := r.latest.Load().Log(); log.Fork() != 1 || log.Opening(1).Time != deadline || log.Epoch().Ends != deadline.Add(5*time.Second) {
			t.Errorf("the deadline was %d; the log is on fork %d, in epoch %+v", deadline, log.Fork(), log.Epoch())
		}
	})
}

func TestNoLargerSetComesWithoutAQuorumThatIsUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begun(t, anchortest.New(4, 4, time.Hour))
		must.Get(r.server.register(t.Context(), []chain.Registration{r.Registration(4, 90, 0), r.Registration(5, 80, 0), r.Registration(6, 70, 0)}))
		time.Sleep(time.Minute)
		r.saveAll(0, 1, 2, 3)
		r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{"max_validators": "7"}}, "max_validators of 7 gives a set")
		r.saveAll(4)
		r.approve(r.propose("max_validators", "7", time.Minute), 0, 1, 2)
		time.Sleep(2 * time.Minute)
		if r.saveAll(0, 1, 2, 3); !strings.Contains(r.rules().Changes[0].Waiting, "only 400 is ready") {
			t.Fatalf("got %+v", r.rules())
		}

		// A later change takes the place of the one that is held up.
		r.approve(r.propose("max_validators", "5", 0), 0, 1, 2)
		r.saveAll(0, 1, 2, 3)
		rules, log := r.rules(), r.latest.Load().Log().Frozen()
		if !rules.Changes[0].Begun || log.Registrations() != 4 || log.SetAt(3).Len() != 4 || log.SetAt(4).Len() != 5 {
			t.Errorf("got %+v, and %d registrations", rules, log.Registrations())
		}
	})
}

func withFeeAccount() *anchortest.Chain {
	c := anchortest.New(4, 8, time.Hour)
	c.Genesis.FeeAccount, c.Genesis.MaxBatch = c.Key(9).Public(), 1000
	c.ID = c.Genesis.ChainID()
	return c
}

// enact has a quorum approve some settings. Nobody has saved the enactment yet.
func (r *restart) enact(set chain.Settings, notice time.Duration) {
	r.Helper()
	r.saveAll(0, 1, 2, 3)
	r.ruleStep("proposals", remote.RuleProposal{Set: set, NoticeMS: notice.Milliseconds()}, `"proposal"`)
	r.approve(r.rules().Proposal.ID, 0, 1, 2)
}

func TestAnOverruledValueNeverTakesHold(t *testing.T) {
	for name, c := range map[string]struct{ mistake, repair chain.Settings }{
		"alone":                    {chain.Settings{"max_validators": "1"}, chain.Settings{"max_validators": "8"}},
		"beside the ledger's rule": {chain.Settings{"max_validators": "1", "fee": "50"}, chain.Settings{"max_validators": "8", "fee": "2"}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				r := begun(t, withFeeAccount())
				r.enact(c.mistake, time.Minute)
				withMistake := r.latest.Load().Log().Frozen()
				r.enact(c.repair, time.Second)
				time.Sleep(2 * time.Minute)
				for i := range 4 { // they come back from an outage, and have yet to save the repair
					held := remote.Holding{Len: withMistake.Len(), Saved: withMistake.Len(), Hash: withMistake.Hash(), Able: true}
					r.get(held.SignedBy(r.ID, r.Key(i)).Path())
				}
				r.saveAll(0, 1, 2, 3)
				rules, log := r.rules(), r.latest.Load().Log()
				if !rules.Changes[0].Begun || !rules.Changes[1].Begun || log.Registrations() != 0 {
					t.Errorf("got %+v, and %d changes of the largest set", rules.Changes, log.Registrations())
				}
			})
		})
	}
}

func TestAnUrgentChangeKeepsARuleThatADistantOneSets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begun(t, withFeeAccount())
		r.enact(chain.Settings{"epoch": "5m", "fee": "7"}, 24*time.Hour)
		r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{"fee": "7", "block_interval": "2s"}}, "can't be brought forward")
		r.enact(chain.Settings{"epoch": "5m", "block_interval": "2s"}, 0)
		r.saveAll(0, 1, 2)
		synctest.Wait()
		if got := r.latest.Load().Log().Rules().Settings(); got["epoch"] != "5m0s" || got["block_interval"] != "2s" || got["fee"] == "7" {
			t.Errorf("in force are %v", got)
		}
		r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{"epoch": "5m", "block_interval": "2s"}}, "changes nothing")
	})
}

// Changes that also set a fee begin in sequence, so the mistake must begin, and the repair after it.
func TestAMistakeBesideAFeeIsJudgedWithItsRepair(t *testing.T) {
	for _, seats := range []string{"1", "7"} {
		synctest.Test(t, func(t *testing.T) {
			c := withFeeAccount()
			c.Genesis.MaxValidators = 4
			c.ID = c.Genesis.ChainID()
			r := begun(t, c)
			must.Get(r.server.register(t.Context(), []chain.Registration{r.Registration(4, 90, 0), r.Registration(5, 80, 0), r.Registration(6, 70, 0)}))
			r.saveAll(4, 5, 6)
			r.enact(chain.Settings{"max_validators": seats, "fee": "5"}, 10*time.Minute)
			if seats == "7" { // it is held up, and repaired only then
				time.Sleep(20 * time.Minute)
			}
			r.enact(chain.Settings{"max_validators": "4", "fee": "1"}, 0)
			r.saveAll(0, 1, 2, 3)
			time.Sleep(20 * time.Minute)
			for i := range 4 { // only the validator that a set of one would have is up
				if r.latest.Load().Log().SetWith(3, 1).Has(r.Key(i).Public()) {
					r.saveAll(i)
				}
			}
			rules, log := r.rules(), r.latest.Load().Log()
			if !rules.Changes[1].Begun || log.Registrations() != 3 {
				t.Errorf("with %s seats: the repair has begun: %v, with %d changes of the largest set", seats, rules.Changes[1].Begun, log.Registrations()-3)
			}
		})
	}
}

func TestAMistakeWaitsForARepairThatAThirdChangeHoldsUp(t *testing.T) {
	for name, c := range map[string]struct {
		mistake, third chain.Settings
		notice         time.Duration
	}{
		"by its seats":         {chain.Settings{"epoch": "5s", "fee": "50"}, chain.Settings{"max_validators": "7", "max_batch": "900"}, time.Minute},
		"by its date":          {chain.Settings{"epoch": "5s", "fee": "50"}, chain.Settings{"max_batch": "900"}, 10 * time.Minute},
		"and that sets no fee": {chain.Settings{"epoch": "5s"}, chain.Settings{"max_batch": "900"}, 10 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				small := withFeeAccount()
				small.Genesis.MaxValidators = 4
				small.ID = small.Genesis.ChainID()
				r := begun(t, small)
				must.Get(r.register([]chain.Registration{r.Registration(4, 90, 0), r.Registration(5, 80, 0), r.Registration(6, 70, 0)}))
				r.saveAll(4, 5, 6)
				c.mistake["block_interval"] = "2s"
				r.enact(c.mistake, time.Minute)
				r.enact(c.third, c.notice)
				r.enact(chain.Settings{"epoch": "1h", "fee": "2"}, 0)
				r.enact(chain.Settings{"block_interval": "2s"}, 0) // the sound part can be brought forward
				time.Sleep(2 * time.Minute)
				r.saveAll(0, 1, 2, 3)
				if got := r.latest.Load().Log().Rules().Settings(); got["epoch"] == "5s" || got["fee"] == "50" || got["block_interval"] != "2s" {
					t.Errorf("in force are %v", got)
				}
				time.Sleep(10 * time.Minute)
				if r.saveAll(0, 1, 2, 3, 4, 5, 6); len(r.latest.Load().Log().Rulebook().ToCome()) > 0 {
					t.Errorf("got %+v", r.rules().Changes)
				}
			})
		})
	}
}

func TestAnUrgentChangeKeepsARuleThatAHeldOneSets(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, held := begun(t, withFeeAccount()), chain.Settings{"epoch": "5m", "fee": "7"}
		r.enact(held, 0)
		time.Sleep(time.Minute)
		r.ruleStep("proposals", remote.RuleProposal{Set: held}, "changes nothing")
		r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{"fee": "7", "block_interval": "2s"}}, "can't be brought forward")
		r.ruleStep("proposals", remote.RuleProposal{Set: chain.Settings{"epoch": "5m", "block_interval": "2s"}}, `"proposal"`)
		if got := r.rules().Proposal.Set; len(got) != 2 {
			t.Errorf("it proposed %v", got)
		}
	})
}

// begunOn is begun for a chain that starts on a version.
func begunOn(t *testing.T, version release.Protocol) *restart {
	c := withFeeAccount()
	r := &restart{T: t, Chain: c, held: anchor.NewLog(c.Genesis), cfg: configOf(c, disk.NewMemory())}
	r.cfg.FirstProtocol = version
	r.launch()
	for i := range 4 {
		r.show(i)
	}
	return r
}

func TestADistantMistakeHoldsBackNoneOfTheLedgersRules(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begunOn(t, release.Overtaking)
		r.enact(chain.Settings{"fee": "50", "max_batch": "900", "opening_fee": "7"}, chain.MaxNotice)
		for i, urgent := range []chain.Settings{{"fee": "2"}, {"new_accounts": "2000"}, {"max_batch": "900"}} {
			r.enact(urgent, 0)
			time.Sleep(time.Minute)
			if r.saveAll(0, 1, 2, 3); !r.rules().Changes[1+i].Begun || r.rules().InForce["opening_fee"] != "0" {
				t.Errorf("after %v with no notice, got %+v", urgent, r.rules())
			}
		}
	})
}

func TestAnOverruledOpeningLeavesTheEscrowClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := begunOn(t, release.Escrow)
		r.enact(chain.Settings{"fee": "2"}, time.Hour)
		r.enact(chain.Settings{"escrow": "true", "max_outflow": "1"}, 10*time.Second)
		r.enact(chain.Settings{"escrow": "false", "fee": "1"}, 0)
		time.Sleep(time.Minute)
		r.enact(chain.Settings{"protocol": fmt.Sprint(release.Refusals)}, 0)
		r.saveAll(0, 1, 2, 3)
		synctest.Wait()
		answers := make(chan string)
		go func() {
			deposit := must.Get(json.Marshal(api.Deposit{ID: "1", To: r.Key(9).Public(), Amount: 1}))
			answers <- sendTo(t.Context(), r.mux, http.MethodPost, "/v1/deposits?as_read=true", remote.JSONType, deposit).Body.String()
		}()
		r.saveAll(0, 1, 2, 3)
		if answer := <-answers; !strings.Contains(answer, string(api.CodeEscrowClosed)) {
			t.Errorf("got %s", answer)
		}
	})
}

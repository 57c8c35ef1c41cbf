package sim

import (
	"fmt"
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/base/release"
)

// Until the switch any member can go back to the last release, though all run this one.
func TestNoRefusalIsFinalWhileAMemberMayRunTheLastRelease(t *testing.T) {
	playWithGroup(t, 2, 5, func(p *plan) { p.protocol = release.Refusals - 1 }, func(w *world, g *anchorGroup) {
		deposit := must.Get(authority.CheckDeposit(api.Deposit{ID: "1", To: w.wallets.keys[0].Public(), Amount: 1}))
		gets := func(want api.Code) {
			w.runFor(5 * time.Second)
			var answer error
			g.leader().do(func(life *memberLife) { life.Desk().Instruct(deposit, func(_ api.Claimed, err error) { answer = err }) })
			w.within(commitLimit, "the deposit is answered", func() bool { return answer != nil })
			w.expect(service.HasCode(answer, want), "got %v, want %s", answer, want)
		}
		gets(api.CodeNotReady)
		w.changeRules(chain.Settings{"protocol": fmt.Sprint(release.Refusals)})
		gets(api.CodeEscrowClosed)

		g.follower().kill()
		g.leader().kill()
		gets(api.CodeEscrowClosed)
		g.each((*anchorMember).start)
	})
}

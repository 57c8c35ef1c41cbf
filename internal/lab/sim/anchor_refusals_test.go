package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/internal/anchor/authority"
	"harbor.example/kestrel/internal/anchor/service"
	"harbor.example/kestrel/internal/base/must"
)

func TestNoRefusalIsFinalWhileAMemberMayRunTheLastRelease(t *testing.T) {
	playWithGroup(t, 2, 5, nil, func(w *world, g *anchorGroup) {
		deposit := must.Get(authority.CheckDeposit(api.Deposit{ID: "1", To: w.wallets.keys[0].Public(), Amount: 1}))
		gets := func(want api.Code) {
			w.runFor(5 * time.Second)
			var answer error
			g.leader().do(func(life *memberLife) { life.Instruct(deposit, func(_ api.Claimed, err error) { answer = err }) })
			w.within(commitLimit, "the deposit is answered", func() bool { return answer != nil })
			w.expect(service.HasCode(answer, want), "got %v, want %s", answer, want)
		}
		old := g.follower()
		old.ofLastRelease = true
		gets(api.CodeNotReady)
		old.kill()
		gets(api.CodeNotReady)
		old.ofLastRelease = false
		old.start()
		gets(api.CodeEscrowClosed)

		old.kill()
		g.leader().kill()
		gets(api.CodeEscrowClosed)
		g.each((*anchorMember).start)
	})
}

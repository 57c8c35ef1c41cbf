//go:build faults

package sim

import (
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/disk"
)

func TestABlockSoonFollowsTheForkBlockHoweverLongTheInterval(t *testing.T) {
	t.Parallel()
	for name, atTheDeadline := range map[string]func(*world){
		"no fault":    func(*world) {},
		"one is down": func(w *world) { w.nodeOf(w.rota(1, w.model.checkpoint().Height+2)[0]).halt() },
		"all restart": func(w *world) { each(w.nodes, (*node).kill); each(w.nodes, (*node).start) },
		"all reboot":  func(w *world) { each(w.nodes, (*node).cutPower); each(w.nodes, (*node).start) },
		"two lose their data": func(w *world) {
			each(w.nodes[:2], func(n *node) { n.replaceDisks(disk.NewMemory(), nil); n.start() })
		},
		"one restarts, and a liar only says that it votes": func(w *world) {
			w.takeOver(w.nodes[1:2], func() bool { return true })
			w.nodes[0].kill()
			w.nodes[0].start()
		},
		"one reboots, and a liar only says that it votes": func(w *world) {
			w.takeOver(w.nodes[1:2], func() bool { return true })
			w.nodes[0].cutPower()
			w.nodes[0].start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			shape := func(p *plan) {
				noWallets(p)
				p.blockInterval, p.epoch, p.manyLostDisks = time.Minute, 70*time.Second, true
			}
			forSomeSeeds(t, shape, func(w *world) {
				w.resetNow()
				atTheDeadline(w)
				w.awaitBlockAfterForkBlock(2)
			})
		})
	}
}

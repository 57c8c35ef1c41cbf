package ui_test

import (
	"testing"
	"time"

	"github.com/go-rod/rod/lib/proto"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

// aimAndClick points at a link while the chain moves on, clicks without moving, and returns where the link led at first and what the click opened.
func (p tab) aimAndClick(selector string) (aimed, opened string) {
	p.t.Helper()
	p.holds("a link at "+selector, `(selector) => Boolean(document.querySelector(selector))`, selector)
	middle := p.MustEval(`(selector) => {
		document.querySelector(selector).scrollIntoView({ block: "center" });
		const { x, y, width, height } = document.querySelector(selector).getBoundingClientRect();
		return [x + width / 2, y + height / 2];
	}`, selector).Arr()
	x, y := middle[0].Num(), middle[1].Num()
	p.Mouse.MustMoveTo(x, y)
	time.Sleep(300 * time.Millisecond) // for an answer that was on its way
	aimed = p.MustEval(`(x, y) => document.elementFromPoint(x, y).closest("a").hash`, x, y).Str()
	height := func() int {
		return p.MustEval(`() => Number(document.getElementById("final-height").textContent.replaceAll(",", ""))`).Int()
	}
	began, from := time.Now(), height()
	devnettest.Eventually(p.t, "more blocks", func() bool { return height() > from+5 && time.Since(began) > 2*time.Second })
	p.Mouse.MustClick(proto.InputMouseButtonLeft)
	return aimed, p.MustEval(`() => location.hash`).Str()
}

func TestWhatThePointerRestsOnKeepsStill(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, BlockInterval: 100 * time.Millisecond})
	page := openTab(t, chromium, net.URLs[0])
	keepBusy(t, net)
	page.lookUp(devnettest.Wallet(3).Public().String())
	page.see("#found a", "Older")
	for _, selector := range []string{"#found tr:nth-child(2) td:last-child a", "#chain a:nth-child(16)"} {
		if aimed, opened := page.aimAndClick(selector); opened != aimed {
			t.Errorf("a click on %s opened %s", aimed, opened)
		}
	}
	page.holds("the still blocks become final", `() => !document.querySelector("#chain .committed")`)
	still := page.MustEval(`() => document.querySelector("#chain a").hash`).Str()
	page.Mouse.MustMoveTo(1, 1)
	page.holds("the row move again", `(still) => document.querySelector("#chain a").hash !== still`, still)
}

func TestATapOpensTheBlockThatItWasAimedAt(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	net := devnettest.StartWith(t, devnettest.Setup{Epoch: time.Minute, Stakes: []chain.Stake{100}, BlockInterval: 100 * time.Millisecond})
	page := openTab(t, chromium, net.URLs[0])
	page.MustSetViewport(390, 720, 1, true)
	must.Pass(t, proto.EmulationSetTouchEmulationEnabled{Enabled: true}.Call(page))
	keepBusy(t, net)
	const height = `Number(document.getElementById("height").textContent.replaceAll(",", ""))`
	// aim returns once the chain has moved on, as it does while a finger is on its way.
	aim := func() (hash string, x, y float64) {
		page.holds("a full row", `() => document.querySelectorAll("#chain a").length >= 3 && `+height+` > 10`)
		at := page.MustEval(`() => {
			const block = document.querySelector("#chain a"), { x, y } = block.getBoundingClientRect();
			return [block.hash, x + 20, y + 20, ` + height + `];
		}`).Arr()
		page.holds("more blocks", `(from) => `+height+` > from + 5`, at[3])
		return at[0].Str(), at[1].Num(), at[2].Num()
	}
	_, x, y := aim()
	page.Touch.MustTap(x, y)
	page.see("#chain-note", "The row keeps still")
	if opened := page.MustEval(`() => location.hash`).Str(); opened != "" {
		t.Errorf("a tap on the moving row opened %s", opened)
	}
	aimed, x, y := aim()
	page.Touch.MustTap(x, y)
	page.see("#found", "Block "+aimed[1:]+" of fork 0")
	page.MustElement("#query").MustTap()
	page.holds("the row move again", `(still) => document.querySelector("#chain a").hash !== still`, aimed)
}

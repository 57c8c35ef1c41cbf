package ui_test

import (
	"flag"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-rod/rod"
	"github.com/go-rod/rod/lib/launcher"
	"github.com/go-rod/rod/lib/proto"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/node/httpapi/ui"
)

var screenshots = flag.String("screenshots", "", "a folder to save pictures of the page in")

func TestMain(m *testing.M) { devnettest.Main(m) }

func TestServesOnlyItsOwnFiles(t *testing.T) {
	for path, want := range map[string]int{"/": 200, "/ui/page.js": 200, "/ui/": 404, "/ui/ui.go": 404, "/page.js": 404} {
		answer := httptest.NewRecorder()
		ui.Handler().ServeHTTP(answer, httptest.NewRequest(http.MethodGet, path, nil))
		if answer.Code != want || !strings.Contains(answer.Header().Get("Content-Security-Policy"), "default-src 'none'") {
			t.Errorf("%s: got %d, %v", path, answer.Code, answer.Header())
		}
	}
}

// A tab is the page in a real browser. Any exception or blocked resource in it fails the test.
type tab struct {
	*rod.Page
	t *testing.T
}

func findChromium(t *testing.T) string {
	chromium, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not on PATH")
	}
	return chromium
}

func openTab(t *testing.T, chromium, url string) tab {
	start := launcher.New().Bin(chromium).Leakless(false).NoSandbox(os.Geteuid() == 0).
		Set("disable-gpu").Set("disable-quic").Set("disable-component-update")
	browser := rod.New().ControlURL(start.MustLaunch()).NoDefaultDevice().MustConnect()
	t.Cleanup(func() {
		start.Kill()
		start.Cleanup()
	})
	page := browser.MustPage().MustSetViewport(1280, 860, 1, false)
	go page.Context(t.Context()).EachEvent(func(e *proto.RuntimeExceptionThrown) {
		t.Errorf("the page threw: %s", e.ExceptionDetails.Exception.Description)
	}, func(e *proto.LogEntryAdded) {
		if e.Entry.Source == proto.LogLogEntrySourceSecurity {
			t.Errorf("the browser blocked something: %s", e.Entry.Text)
		}
	})()
	return tab{page.MustNavigate(url).MustWaitLoad(), t}
}

// see waits until an element that the selector picks has text that matches a JavaScript pattern.
func (p tab) see(selector, pattern string) {
	p.t.Helper()
	defer func() {
		if p.t.Failed() {
			p.t.Log("the page says:", p.MustEval(`(selector) => document.querySelector(selector)?.textContent`, selector))
		}
	}()
	devnettest.Eventually(p.t, selector+" with "+pattern, func() bool {
		return p.MustEval(`(selector, pattern) => [...document.querySelectorAll(selector)].some((e) => new RegExp(pattern).test(e.textContent))`,
			selector, pattern).Bool()
	})
}

func (p tab) lookUp(text string) {
	p.MustElement("#query").MustSelectAllText().MustInput(text)
	p.MustElement("#lookup button").MustClick()
}

func (p tab) shoot(name string) {
	if *screenshots != "" {
		p.MustScreenshotFullPage(*screenshots + "/" + name + ".png")
	}
}

func TestThePageThroughAReset(t *testing.T) {
	t.Parallel()
	chromium := findChromium(t)
	net := devnettest.Start(t, 3*time.Second)
	page := openTab(t, chromium, net.URLs[0])
	wallet, payee := net.Client().Wallet(devnettest.Wallet(0)), devnettest.Wallet(1).Public()
	pay := func(amount uint64) string {
		outcome, err := wallet.Pay(net.Context, client.Order{Key: client.NewID(), To: payee, Amount: amount, Reference: 42}, client.Committed)
		must.Pass(t, err)
		return outcome.Receipt.ID.String()
	}
	keepBusy(t, net)

	pay(2500)
	page.lookUp(payee.String())
	page.see("#found tr", `FINAL\+2,500.*42`)
	page.see("#found dd", "1,000,000,002,500")
	page.see("#chain .final", `\d+ tx`)
	page.see("#countdown", "None")
	page.see("#notices", "All is well")
	page.see("#anchor-members tr", "anchor-1.*leader")
	page.see("#rules tr", "block_interval500ms")
	net.ProposeRules(chain.Settings{"fee": "2"})
	page.see("#rule-changes", "Change 1 is proposed: fee = 2, with 1 h 10 min of notice. 0 of a stake of 400")
	page.shoot("calm")

	page.lookUp(`<img src=x onerror="throw 1">`)
	page.see("#found", `<img src=x onerror="throw 1">.* is not an ID`)
	if page.MustHas("#found img") {
		t.Error("what the user typed became markup")
	}
	page.lookUp(strings.Repeat("ab", 32))
	page.see("#found", "no such payment, account or block.* may be pending at another node")

	// Half of the stake sees the deadline late, so the page's node is left waiting in mid-reset.
	net.Hold(2, 3)
	id := pay(700)
	page.lookUp(" 0x" + strings.ToUpper(id) + " ")
	page.see("#found .committed", "committed")
	net.Register()
	page.see("#countdown", `^\d\.\d s$`)
	page.see("#notices", "A reset is coming")
	page.see("#chain .committed", `\d`)
	page.shoot("deadline")

	page.see("#stake", "% on fork 1")
	page.see("#stake-facts", "Fork 1.*Fork 0")
	page.see("#carry", `^0 of \d+ batches`)
	page.see("#notices", "A reset is under way")
	page.see("#found", "a reset will change this answer")
	page.shoot("reset")

	net.Hold()
	page.see("#chain .discarded", `\d`)
	page.see("#carry", "Finished")
	page.see("#chain .committed:nth-of-type(10)", `\d`)
	page.lookUp(payee.String())
	page.see("#found tr", `committed\+700`)
	page.shoot("carried")
	net.Release()
	page.see("#found tr", `FINAL\+700`)
	page.see("#stake", "100% on fork 1")
	page.see("#resets tr", `:\d\d UTC0 → 1`)
	page.see("#notices", "All is well")
	page.shoot("after")

	page.MustSetViewport(390, 800, 1, true)
	devnettest.Eventually(t, "the page fit a phone", func() bool {
		return page.MustEval(`() => document.documentElement.scrollWidth <= 390 && document.querySelectorAll("#chain .block").length <= 10`).Bool()
	})
	page.shoot("phone")

	// A fork that has halted takes no payments, and only a live anchor can make a deadline pass.
	page.see("#carry-note", "Fork 1 is taking fresh ones")
	net.Process(2).Kill()
	net.Process(3).Kill()
	page.see("#deadline-note", "may reset the chain at any time")
	page.see("#countdown", "Unknown")
	net.Register()
	page.see("#countdown", `^\d\.\d s$`)
	net.Process(devnet.Anchor).Kill()
	page.see("#countdown", "Due")
	page.see("#deadline-note", "passes only when the anchor ends the epoch")
	page.see("#notices", "No block has committed")
	page.see("#carry-note", `payments?\.$`)
	page.see("#voting", "2 of 4 validators voting.*A block needs")
	page.see("#anchor-note", "no word of its members")
	page.shoot("halted")
	for _, i := range []int{devnet.Anchor, 2, 3} {
		must.Pass(t, net.Start(i))
	}

	net.Process(0).Kill()
	page.see("#notices", "does not answer")
	drawsADeepReset(page)
	must.Pass(t, net.Start(0))
	page.see("#notices", "All is well")
	page.see("#resets tr", "0 → 1")
}

// drawsADeepReset checks that 800 blocks fit the row with none uncounted. The node is down, so nothing redraws it.
func drawsADeepReset(page tab) {
	counted := page.MustSetViewport(1280, 860, 1, false).MustEval(`async () => {
		const { drawChain } = await import("./ui/chain.js");
		drawChain({ fork: 8, height: 90260, final_height: 90200, checkpoint: { fork: 7, height: 90200 }, first_height: 1 },
			[{ old_fork: 7, fork: 8, first_discarded: 90201, last_discarded: 91000 }]);
		const count = (kind) => [...document.querySelectorAll("#chain ." + kind)]
			.reduce((sum, block) => sum + Number(/(\d+) more/.exec(block.textContent)?.[1] ?? 1), 0);
		return [count("committed"), count("discarded"), document.documentElement.scrollWidth <= 1280].join();
	}`).Str()
	if counted != "60,800,true" {
		page.t.Errorf("committed, discarded and whether they fit: %s", counted)
	}
	page.shoot("deep")
}

// keepBusy sends payments until the test ends, so that blocks are not empty.
func keepBusy(t *testing.T, net *devnettest.Net) {
	c := net.Client()
	var sender sync.WaitGroup
	t.Cleanup(sender.Wait)
	sender.Go(func() {
		for ; net.Context.Err() == nil; time.Sleep(20 * time.Millisecond) {
			_ = c.Send(net.Context, net.Plain(devnettest.Wallet(2), client.Order{To: devnettest.Wallet(3).Public(), Amount: 1})) // only the picture depends on it
		}
	})
}

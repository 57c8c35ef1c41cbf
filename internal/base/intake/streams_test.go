package intake

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/internal/base/must"
)

// overOneConnection makes the doorway's client speak only HTTP/2.
func (d *doorway) overOneConnection() {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: d.roots}, Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP2(true)
	d.client = &http.Client{Transport: transport}
}

type heldCall struct {
	StatusCode int
	Body       io.Reader
}

func (d *doorway) hold(url string) heldCall {
	held, err := d.client.Get(url + "/hold")
	must.Pass(d, err)
	d.Cleanup(func() { held.Body.Close() })
	if held.ProtoMajor != 2 {
		d.Fatalf("it speaks %s", held.Proto)
	}
	return heldCall{held.StatusCode, held.Body}
}

func TestEachStreamCountsAsAConnectionAndGivesWayAlone(t *testing.T) {
	d := openDoorway(t, NeedNone)
	d.overOneConnection()
	var held []heldCall
	for range d.server.Connections - 1 {
		held = append(held, d.hold("https://"+d.secure))
	}
	if got := d.hold("https://" + d.secure).StatusCode; got != http.StatusTooManyRequests || held[len(held)-1].StatusCode != http.StatusOK {
		t.Errorf("the stream past the limit got %d", got)
	}
	if got := d.hold(d.as(d.shop, "")).StatusCode; got != http.StatusOK {
		t.Errorf("a key's stream got %d", got)
	}
	_, _ = io.ReadAll(held[0].Body) // it returns only because the stalest was ended
	d.server.open.mu.Lock()
	defer d.server.open.mu.Unlock()
	if got := d.server.open.shares["127.0.0.1"].used; got != int64(len(held)) {
		t.Errorf("the address has %d places left, of %d", got, len(held)+1)
	}
}

func TestStreamsOfOneConnectionKeepTheirOwnKeys(t *testing.T) {
	d := openDoorway(t, NeedAll)
	d.overOneConnection()
	d.hold(d.as(d.shop, ""))
	for url, want := range map[string]string{d.as(d.operator, "/"): "the key ops", d.as(d.shop, "/v1/status"): "the key shop", "https://" + d.secure + "/v1/status": "needs an API key"} {
		if got := d.get(url); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestBothProtocolsTakeTheSameCalls(t *testing.T) {
	for _, protocol := range []int{1, 2} {
		d := openDoorway(t, NeedNone)
		if protocol == 2 {
			d.overOneConnection()
		}
		call := func(method string, cookie int) (int, string) {
			request := must.Get(http.NewRequestWithContext(t.Context(), method, "https://"+d.secure+"/echo", strings.NewReader(" sent it")))
			request.Header.Set("Cookie", strings.Repeat("a", cookie))
			answer, err := d.client.Do(request)
			must.Pass(t, err)
			defer answer.Body.Close()
			return answer.StatusCode, string(must.Get(io.ReadAll(answer.Body)))
		}
		if status, said := call(http.MethodPost, 24_000); status != http.StatusRequestHeaderFieldsTooLarge || !strings.Contains(said, "16 KiB") {
			t.Errorf("over HTTP/%d a long header gets %d: %s", protocol, status, said)
		}
		for _, method := range []string{http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete} {
			if _, said := call(method, 16_000); said != "127.0.0.1 sent it" {
				t.Errorf("over HTTP/%d a %s gets %q", protocol, method, said)
			}
		}
	}
}

func TestFramesAreNotTakenForLinesOfAHeader(t *testing.T) {
	const settings, ping = "\x00\x00\x00\x04\x00\x00\x00\x00\x00", "\x00\x00\x08\x06\x00\x00\x00\x00\x00\n\n\n\n\n\n\n\n"
	conn := must.Get(net.Dial("tcp", openDoorway(t, NeedNone).plain))
	defer conn.Close()
	must.Pass(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	must.Get(io.WriteString(conn, http2Start+settings))
	answers := bufio.NewReader(conn)
	for range mostHeaders {
		must.Get(io.WriteString(conn, ping))
		for range strings.Count(ping, "\n") {
			_, err := answers.ReadString('\n')
			must.Pass(t, err)
		}
	}
}

func TestStreamsTakeThePlacesThatOpenFilesDenyToConnections(t *testing.T) {
	d := openDoorwayOf(t, &Server{Connections: 8, Fileless: 20}, NeedNone)
	overHTTP1 := d.client
	d.overOneConnection()
	for i := range 20 + 6 {
		if got := d.hold("https://" + d.secure).StatusCode; got != http.StatusOK {
			t.Fatalf("stream %d got %d", i, got)
		}
		if used := d.server.open.Used(); used != int64(1+max(0, i-19)) {
			t.Fatalf("%d streams take %d connections' places", i+1, used)
		}
	}
	d.client = overHTTP1
	if got := d.get("https://" + d.secure); got != "127.0.0.1" {
		t.Errorf("the last connection got %s", got)
	}
}

package process

import (
	"path/filepath"
	"strings"
	"testing"
)

func start(t *testing.T, binary string, args ...string) *Process {
	p, err := Start(filepath.Join(t.TempDir(), "log"), []string{"CAUSE=disk full"}, binary, args...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Kill)
	return p
}

func TestFailureQuotesTheLog(t *testing.T) {
	p := start(t, "sh", "-c", "echo $CAUSE >&2; exit 3")
	<-p.Done()
	if err := p.Failure(); err == nil || !strings.Contains(err.Error(), "status 3") || !strings.Contains(err.Error(), "disk full") {
		t.Fatalf("got %v", err)
	}
}

func TestKillIsNoFailure(t *testing.T) {
	p := start(t, "sleep", "60")
	p.Kill()
	if p.Running() || p.Failure() != nil {
		t.Fatalf("running %v, failure %v", p.Running(), p.Failure())
	}
}

func TestStopReachesAPausedProcess(t *testing.T) {
	p := start(t, "sleep", "60")
	if err := p.Pause(); err != nil || p.Active() || !p.Running() {
		t.Fatalf("after a pause: %v, active %v, running %v", err, p.Active(), p.Running())
	}
	// sleep has no handler, so it dies of the first signal that it is sent.
	if err := p.Stop(); err == nil || !strings.Contains(err.Error(), "terminated") {
		t.Fatalf("got %v", err)
	}
}

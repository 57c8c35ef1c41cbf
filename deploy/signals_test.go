package deploy

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/lab/slow"
	"harbor.example/kestrel/internal/lab/testnet"
	"harbor.example/kestrel/internal/node/home"
)

func TestTheAnchorOutlivesItsTerminalAndItsLogsReader(t *testing.T) {
	dir := t.TempDir()
	place, nodes, err := testnet.OnFreePorts(1)
	must.Pass(t, err)
	plan := must.Get(testnet.NewPlan(testnet.Rules{Wallets: 1, Family: "f", Epoch: time.Minute, MaxBatch: 1, Stakes: testnet.Stakes(1, false)}, place, nodes))
	must.Pass(t, plan.WriteAll(dir, home.DefaultConfig()))
	for _, unit := range []string{"kestrel.service", "kestrel-anchor.service"} {
		find(t, unit, `(Restart=always)`)
	}
	args := strings.Fields(find(t, "kestrel-anchor.service", `ExecStart=\S+ (.+)`)[0])
	args[len(args)-1] = testnet.AnchorHome(dir)
	devnettest.AllowAlone(t, testnet.AnchorHome(dir))
	command := devnettest.Command(t, append(args, "--alone")...)
	log := must.Get(command.StderrPipe())
	must.Pass(t, command.Start())
	must.Get(log.Read(make([]byte, 1)))
	must.Pass(t, log.Close())
	must.Pass(t, command.Process.Signal(syscall.SIGHUP))

	client := remote.NewClient(plan.AnchorURL(), chain.Key{})
	defer client.Close()
	must.Pass(t, client.SetFaults(t.Context(), plan.Token, remote.Faults{})) // it logs a line
	must.Pass(t, command.Process.Signal(syscall.SIGTERM))
	must.Pass(t, command.Wait())
}

func TestAStalledLogReaderStopsNeitherANodeNorTheAnchor(t *testing.T) {
	slow.Test(t)
	dir := t.TempDir()
	place, nodes, err := testnet.OnFreePorts(1)
	must.Pass(t, err)
	plan := must.Get(testnet.NewPlan(testnet.Rules{Wallets: 1, Family: "f", Epoch: time.Minute, MaxBatch: 1, Stakes: testnet.Stakes(1, false)}, place, nodes))
	must.Pass(t, plan.WriteAll(dir, home.DefaultConfig()))
	unread, full, err := os.Pipe()
	must.Pass(t, err)
	defer unread.Close()
	defer full.Close()
	for _, size := range []int{4096, 1} {
		for err = nil; err == nil; _, err = full.Write(make([]byte, size)) {
			must.Pass(t, full.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
		}
	}
	start := func(args ...string) *exec.Cmd {
		command := devnettest.Command(t, args...)
		command.Stderr = full
		must.Pass(t, command.Start())
		return command
	}
	servers := []*exec.Cmd{start("anchor", "--home", testnet.AnchorHome(dir)), start("node", "--home", testnet.NodeHome(dir, 0))}

	client := remote.NewClient(plan.AnchorURL(), chain.Key{})
	defer client.Close()
	devnettest.Eventually(t, "a block to be anchored", func() bool {
		status, err := client.Status(t.Context())
		return err == nil && status.Checkpoint.Height > 0
	})
	if second := start("anchor", "--home", testnet.AnchorHome(dir)); second.Wait() == nil || second.ProcessState.ExitCode() != 1 {
		t.Errorf("a second anchor on the home ended with %s", second.ProcessState)
	}
	for _, server := range servers {
		must.Pass(t, server.Process.Signal(syscall.SIGTERM))
	}
	must.Pass(t, servers[0].Wait(), servers[1].Wait())
}

package deploy

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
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

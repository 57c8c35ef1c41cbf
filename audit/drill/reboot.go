package drill

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"harbor.example/audit/record"
	"harbor.example/audit/spec"
)

func (s *saboteur) rebootSome(ctx context.Context) error { return s.reboot(ctx, s.some()) }

func (s *saboteur) rebootAll(ctx context.Context) error {
	return s.reboot(ctx, s.random.Perm(len(s.nodes)))
}

// reboot restarts nodes without the witnesses that their machines' memory would lose.
func (s *saboteur) reboot(ctx context.Context, nodes []int) (err error) {
	defer s.outage(record.Rebooted, "", nodes...)()
	for _, node := range nodes {
		s.nodes[node].kill()
		name := spec.H("kestrel/witness/v1", []spec.Hash{s.Net.Genesis.ChainID(), s.Net.Nodes[node].Key})
		err = errors.Join(err, os.RemoveAll(fmt.Sprintf("%s/%x", sharedMemory(), name[:])))
	}
	return errors.Join(err, s.restart(ctx, nodes, between(s.random, 0, 3*time.Second)))
}

func sharedMemory() string { return fmt.Sprint("/dev/shm/kestrel-", os.Geteuid()) }

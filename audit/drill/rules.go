package drill

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"harbor.example/audit/recorder"
	"harbor.example/audit/spec"
)

// Amend changes the rules and the anchor's key in random order, over about half of a time, and then undoes some changes.
// Last, one change overtakes another.
func (c *Cluster) Amend(ctx context.Context, r *recorder.Recorder, within time.Duration) error {
	key, err := c.newAnchorKey()
	if err != nil {
		return err
	}
	g, random := c.Net.Genesis, r.Random(11)
	interval := time.Second
	if g.BlockInterval == interval {
		interval /= 2
	}
	changes := []map[string]string{
		{"fee": "3", "opening_fee": "20"},
		{"fee_account": spec.Wallet("audit-collector", 0).Key().String()},
		{"block_interval": interval.String()},
		{"epoch": (g.Epoch * 3 / 2).String()},
		{"anchor_key": key},
	}
	random.Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
	changes = append(changes, map[string]string{"fee": "2", "epoch": (g.Epoch * 5 / 6).String(), "block_interval": g.BlockInterval.String()})
	err = r.AbandonRules(ctx, map[string]string{"fee": "50"})
	for _, set := range changes {
		if err != nil || !recorder.Sleep(ctx, between(random, within/20, within/10)) {
			break
		}
		notice := max(0, between(random, -4*time.Second, 6*time.Second))
		r.Say("%v is proposed, with a notice of %v", set, notice)
		err = r.ChangeRules(ctx, set, notice)
	}
	if err != nil {
		return err
	}
	r.Say("a distant change of the fees is proposed, and an urgent one overtakes it")
	return r.OvertakeRules(ctx, map[string]string{"fee": "5", "opening_fee": "25"}, map[string]string{"fee": "1"})
}

// newAnchorKey makes one at the first member, and gives its secret to the others.
func (c *Cluster) newAnchorKey() (string, error) {
	home := c.members[0].home
	output, err := exec.Command(c.binary, "group", "new-key", "--home", home).CombinedOutput()
	files, _ := filepath.Glob(filepath.Join(home, "keys", "*.toml")) // a bad pattern finds none
	if err != nil || len(files) != 1 {
		return "", errors.Join(err, fmt.Errorf("kestrel group new-key left %d keys: %s", len(files), output))
	}
	for _, member := range c.members[1:] {
		err = errors.Join(err, copySecret(filepath.Join(member.home, "keys"), files[0]))
	}
	return strings.TrimSuffix(filepath.Base(files[0]), ".toml"), err
}

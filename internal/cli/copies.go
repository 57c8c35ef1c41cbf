package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbor.example/kestrel/api"
	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor/remote"
	"harbor.example/kestrel/internal/base/wait"
)

const copyPoll = 25 * time.Millisecond

// copyPatience allows for validators that see the log 4 s late. A halted chain may never have a quorum's copies.
var copyPatience = 5 * time.Second

// confirmCopies waits until a registration would survive the loss of the anchor's disk, or else says that it would not.
func confirmCopies(ctx context.Context, client *remote.Client, seq uint64, ours chain.Registration) error {
	copied, err := awaitCopies(ctx, client, copyPatience, seq, ours)
	if !copied && err == nil {
		fmt.Printf("WARNING: It would not yet survive the loss of the anchor's disk, since no quorum of validators has saved it. "+
			"If the anchor is restored before its /v1/registrations/%d says copied, check that it is still there.\n", seq)
	}
	return err
}

func awaitCopies(ctx context.Context, client *remote.Client, patience time.Duration, seq uint64, ours chain.Registration) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for pause := copyPoll; wait.For(ctx, pause) == nil; pause += copyPoll {
		record, err := client.Registration(ctx, seq)
		refusal, refused := errors.AsType[*api.Error](err)
		switch {
		case err == nil && record.Registration == ours:
			if record.Copied {
				return true, nil
			}
		case (err == nil || (refused && refusal.Code == api.CodeNotFound)) && isUnposted(ctx, client, ours):
			return false, fmt.Errorf("the anchor has been restored since, and has lost registration %d; run this command again", seq)
		}
	}
	return false, nil
}

// isUnposted asks a second question of another kind, since a gateway can say not_found too, or mix up two answers.
func isUnposted(ctx context.Context, client *remote.Client, r chain.Registration) bool {
	next, err := client.NextNonce(ctx, r.Key)
	return err == nil && next <= r.Nonce
}

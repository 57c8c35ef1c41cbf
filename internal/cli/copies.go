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

// copyPatience allows for validators that see the log 4 s late, and for a change of leader.
var copyPatience = 10 * time.Second

var errNotCopied = errors.New("no quorum of validators has saved it yet, so a restore of the anchor could lose it")

// exitNotCopied lets a script go on from errNotCopied. Rescuing a halted chain takes several registrations, and none
// can be saved before the last is posted.
const exitNotCopied = 3

// confirmCopies succeeds only once a registration would survive the loss of the anchor's disks.
func confirmCopies(ctx context.Context, client *remote.Client, seq uint64, ours chain.Registration) error {
	copied, err := awaitCopies(ctx, client, copyPatience, seq, ours)
	if !copied && err == nil {
		return fmt.Errorf("registration %d is posted, but %w; post any others, and then run this command again until it succeeds, which on a halted chain it does after the reset", seq, errNotCopied)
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

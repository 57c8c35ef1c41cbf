package client_test

import (
	"context"

	"harbor.example/kestrel/client"
	"harbor.example/kestrel/internal/migrate"
)

func init() {
	client.MigrateWithNoBook = func(ctx context.Context, c *client.Client, w *client.Wallet) error {
		return (&migrate.Migration{Client: c, Payer: w.Address()}).Run(ctx, w)
	}
}

package cli

import (
	"context"
	"io"
	"time"

	"harbor.example/kestrel/internal/lab/scenario"
	"harbor.example/kestrel/scenarios"
)

type demoCommand struct{}

func (demoCommand) Run(ctx context.Context) error {
	s, err := scenario.Parse("demo.toml", scenarios.Demo)
	if err != nil {
		return err
	}
	return play(ctx, s, scenario.Options{ProgressEvery: 2 * time.Second}, io.Discard, io.Discard)
}

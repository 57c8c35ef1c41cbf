package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"harbor.example/kestrel/internal/lab/scenario"
)

type scenarioCommand struct {
	File          string `arg:"" type:"existingfile" help:"The scenario's TOML file."`
	Report        string `type:"path" placeholder:"OUT.json" help:"Write the report to this file."`
	Plot          string `type:"path" placeholder:"OUT.svg" help:"Draw the payments' waits in this file."`
	NodeBinary    string `type:"existingfile" placeholder:"PATH" help:"The kestrel binary for the nodes and the anchor, if not this one."`
	UpgradeBinary string `type:"existingfile" placeholder:"PATH" help:"The kestrel binary that steps upgrade to, if not this one."`
	HostileBinary string `type:"existingfile" placeholder:"PATH" help:"The hostile test program, for a scenario that corrupts nodes."`
	Dir           string `type:"path" placeholder:"DIR" help:"Where the nodes' data lives during the run, if not the temporary folder."`
	Logs          string `type:"path" placeholder:"DIR" help:"Keep the processes' logs and the clients' record in this folder."`
	Seed          uint64 `placeholder:"N" help:"Repeat the keys, traffic and random faults of an earlier run."`

	BlockInterval *time.Duration `help:"Play at this pace, in place of the file's."`
}

func (c *scenarioCommand) Run(ctx context.Context) error {
	s, err := scenario.Read(c.File)
	if err != nil {
		return err
	}
	if c.BlockInterval != nil {
		if err := s.SetPace(*c.BlockInterval); err != nil {
			return err
		}
	}
	// Made first, so that a bad path costs no run and an old report can't pass for this one.
	reportFile, err := os.Create(cmp.Or(c.Report, os.DevNull))
	if err != nil {
		return err
	}
	defer reportFile.Close()
	plotFile, err := os.Create(cmp.Or(c.Plot, os.DevNull))
	if err != nil {
		return err
	}
	defer plotFile.Close()
	options := scenario.Options{Binary: c.NodeBinary, UpgradeBinary: c.UpgradeBinary, HostileBinary: c.HostileBinary,
		Dir: c.Dir, Logs: c.Logs, Seed: c.Seed, ProgressEvery: 5 * time.Second}
	return play(ctx, s, options, reportFile, plotFile)
}

// play runs a scenario, prints and saves its report, and fails unless it passed.
func play(ctx context.Context, s *scenario.Scenario, options scenario.Options, reportFile, plotFile io.Writer) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	options.Binary, options.Out = cmp.Or(options.Binary, self), os.Stdout
	options.UpgradeBinary = cmp.Or(options.UpgradeBinary, self)
	report, err := scenario.Run(ctx, s, options)
	if err != nil {
		return err
	}
	fmt.Print("\n", report.Summary())
	encoder := json.NewEncoder(reportFile)
	encoder.SetIndent("", "  ")
	if err := errors.Join(encoder.Encode(report), report.Plot(plotFile)); err != nil {
		return err
	}
	switch {
	case !report.PromisesHeld:
		return errors.New("a promise broke")
	case !report.Passed:
		return errors.New("the scenario's expectations were not met")
	}
	return nil
}

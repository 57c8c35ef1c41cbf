package cli

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"harbor.example/kestrel/internal/base/tomlfile"
	"harbor.example/kestrel/internal/lab/check"
	"harbor.example/kestrel/internal/lab/load"
	"harbor.example/kestrel/internal/lab/testnet"
)

type checkCommand struct {
	Records []string `arg:"" help:"The record of each part of one load."`
	Nodes   []string `placeholder:"URL" help:"The nodes to inspect (default: those that the load used, but with no API key)."`
	Balance uint64   `help:"Each test wallet's opening balance (default: a testnet's)."`
	Offline bool     `help:"Ask no node. Use the inspection that an earlier check saved beside each record, if any."`
	Report  string   `placeholder:"FILE" help:"Write the report as JSON."`
	Plot    string   `placeholder:"FILE" help:"Draw the payments' waits as SVG."`
	Series  string   `placeholder:"FILE" help:"Write the waits of each second as CSV."`

	MaxWorstFinal time.Duration `placeholder:"DURATION" help:"Fail if the worst final wait is longer."`
	MaxGrowth     tomlfile.Size `placeholder:"SIZE" help:"Fail if a node's peak memory or disk grew by more, from the load's middle third to its last."`
	Withheld      []string      `placeholder:"FROM-TO" help:"When your own faults withheld proofs or a quorum, in Unix seconds by the anchor's clock."`
}

func (c *checkCommand) Run(ctx context.Context) error {
	var evidence check.Evidence
	for _, text := range c.Withheld {
		outage, err := parseOutage(text)
		if err != nil {
			return err
		}
		evidence.Outages = append(evidence.Outages, outage)
	}
	for _, path := range c.Records {
		record, err := load.Open(path)
		if err != nil {
			return err
		}
		inspection, err := c.inspection(ctx, record, path)
		if err != nil {
			return err
		}
		evidence.Parts = append(evidence.Parts, check.Part{Record: record, Inspection: inspection})
	}
	if err := evidence.Validate(); err != nil {
		return err
	}
	report := check.Judge(evidence)
	fmt.Print(report.Summary())
	asJSON := func(w io.Writer) error {
		encoder := json.NewEncoder(w)
		encoder.SetIndent("", "  ")
		return encoder.Encode(report)
	}
	return errors.Join(verdict(report), c.punctuality(report), report.Growth.Within(int64(c.MaxGrowth)), thoroughness(evidence), writeIfAsked(c.Report, asJSON),
		writeIfAsked(c.Plot, report.Plot), writeIfAsked(c.Series, report.WriteSeries))
}

func parseOutage(text string) (check.Span, error) {
	first, last, _ := strings.Cut(text, "-")
	from, errFrom := time.ParseDuration(first + "s")
	to, errTo := time.ParseDuration(last + "s")
	if errFrom != nil || errTo != nil || to <= from {
		return check.Span{}, fmt.Errorf("--withheld is %q; want two rising Unix times, such as 1800000000-1800000007.5", text)
	}
	return check.Span{From: time.Unix(0, 0).Add(from), To: time.Unix(0, 0).Add(to)}, nil
}

// inspection makes and saves a record's inspection, or offline reads the saved one. It is nil if there can be none.
func (c *checkCommand) inspection(ctx context.Context, record *load.Record, recordPath string) (*check.Inspection, error) {
	path := recordPath + ".survey"
	if record.Plain {
		return nil, nil
	}
	if c.Offline {
		inspection, err := check.OpenInspection(path)
		if errors.Is(err, os.ErrNotExist) {
			return nil, nil
		}
		return inspection, err
	}
	if err := record.OpenTranscript(recordPath); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	nodes, err := nodeURLs(c.Nodes, &testnet.Manifest{})
	if err != nil {
		return nil, err
	}
	if len(nodes) == 0 {
		nodes = record.Nodes
	}
	fmt.Printf("questioning %d nodes, and replaying their chain on the model\n", len(nodes))
	inspection, err := check.Inspect(ctx, record, check.Cluster{Nodes: nodes, Opening: cmp.Or(c.Balance, record.Plan.Balance, testnet.Balance(record.Plan.Wallets))})
	if err != nil {
		return nil, fmt.Errorf("%w (--offline checks without the cluster)", err)
	}
	return inspection, inspection.Save(path)
}

func verdict(report *check.Report) error {
	if !report.PromisesHeld {
		return errors.New("a promise was broken")
	}
	if report.Lost > 0 {
		return fmt.Errorf("%s that could have paid never did", count(uint64(report.Lost), "payment"))
	}
	return nil
}

func (c *checkCommand) punctuality(report *check.Report) error {
	if c.MaxWorstFinal != 0 && float64(report.WorstFinalP99) > c.MaxWorstFinal.Seconds() {
		return fmt.Errorf("the worst final wait was %s, over %s", report.WorstFinalP99, c.MaxWorstFinal)
	}
	if c.MaxWorstFinal != 0 && report.Proved.Verified == 0 {
		return errors.New("no final receipt was verified by its proof")
	}
	return nil
}

// thoroughness fails a check that could not look at the whole ledger and every node, since its passing would show too little.
func thoroughness(evidence check.Evidence) error {
	for _, part := range evidence.Parts {
		final := int(part.Record.FinalHeight())
		switch seen := part.Inspection; {
		case part.Record.Plain:
		case seen == nil:
			return errors.New("the ledger was not checked: run the check without --offline while the cluster is up")
		case len(seen.Chain) < final:
			return fmt.Errorf("the load saw block %d become final, but the inspected nodes have blocks only up to %d", final, len(seen.Chain))
		case len(seen.LeftOut) > 0:
			return fmt.Errorf("%s went unchecked, being down or not ready; check again, or name the others with --nodes", strings.Join(seen.LeftOut, ", "))
		case seen.Failures() > 0:
			return fmt.Errorf("the nodes failed %d of the check's questions; check again", seen.Failures())
		}
	}
	return nil
}

func writeIfAsked(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}

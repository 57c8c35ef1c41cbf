package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

const checkSavedPlan = "the saved plan is valid"

// A SavedPlan is a run's plan and its schedule of faults. Whatever it leaves out is drawn from the seed.
type SavedPlan struct {
	// Failure is the check that the run broke. It is only for the reader.
	Failure  string    `toml:"failure,omitempty"`
	Options  Options   `toml:"options,inline"`
	Plan     choices   `toml:"plan"`
	Schedule *schedule `toml:"schedule"`
}

// FailedPlansDir is where the plans of failed seeds go by default.
func FailedPlansDir() string { return filepath.Join(os.TempDir(), "kestrel-plans") }

// ReadPlan reads a file that WriteIn wrote.
func ReadPlan(path string) (s SavedPlan, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return s, err
	}
	err = toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&s)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		return s, fmt.Errorf("%s has unknown keys:\n%s", path, unknown.String())
	}
	if err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// WriteIn writes the plan to a file that is named after its options, such as seed-7-coalition.toml.
func (s SavedPlan) WriteIn(dir string) (path string, err error) {
	options, err := toml.Marshal(s.Options)
	if err != nil {
		return "", err
	}
	text, err := toml.Marshal(s)
	if err != nil {
		return "", err
	}
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return "", err
	}
	name := strings.NewReplacer(" = true", "", " = ", "-", "\n", "-").Replace(strings.TrimSpace(string(options)))
	path = filepath.Join(dir, name+".toml")
	return path, os.WriteFile(path, text, 0o600)
}

// follow notes each drawn setting of the plan, or puts the saved one in its place.
// The protocol is left out, so that a saved plan moves on with the builds.
func (p *plan) follow(c chooser) {
	settle(c, map[string]*int{
		"validators": &p.validators, "spares": &p.spares, "byzantine": &p.byzantine, "late_spares": &p.lateSpares, "recruits": &p.recruits,
		"max_validators": &p.maxValidators, "anchors": &p.anchors, "max_batch": &p.maxBatch, "direct_bytes": &p.directBytes,
		"gather_from": &p.gatherFrom, "uplink_rate": &p.uplinkRate, "extra_wallets": &p.extraWallets, "crowd_wallets": &p.crowdWallets,
		"crowd_rate": &p.crowdRate, "burst_rate": &p.burstRate, "pest_payments": &p.pestPayments, "pest_post": &p.pestPost, "order_table": &p.orderTable,
	})
	settle(c, map[string]*uint64{"snapshot_every": &p.snapshotEvery, "summary_every": &p.summaries.Batches})
	settle(c, map[string]*bool{
		"uneven_stake": &p.unevenStake, "new_homes": &p.newHomes, "leavers_go": &p.leaversGo, "always_busy": &p.alwaysBusy, "relay": &p.relay,
		"real_signatures": &p.realSignatures, "encode": &p.encode, "many_lost_disks": &p.manyLostDisks,
	})
	settle(c, map[string]*time.Duration{
		"anchor_latency": &p.anchorLatency, "anchor_skew": &p.anchorSkew, "epoch": &p.epoch, "block_interval": &p.blockInterval,
		"latency": &p.latency, "job_time": &p.jobTime, "max_lag": &p.maxLag, "max_skew": &p.maxSkew, "payment_gap": &p.paymentGap,
		"signature_time": &p.signatureTime, "payment_time": &p.paymentTime, "message_time": &p.messageTime, "kilobyte_time": &p.kilobyteTime,
		"order_gap": &p.orderGap, "chaos": &p.chaos, "fault_gap": &p.faultGap, "healed_for": &p.healedFor,
	})
	settle(c, map[string]*[]string{"tricks": &p.tricks, "pests": &p.pests})
	demandKnown("setting", slices.Sorted(maps.Keys(c.saved)), slices.Collect(maps.Keys(c.made)))
	demandKnown("trick", p.tricks, append([]string{stall}, trickNames...))
	demandKnown("hostile client", p.pests, pestNames)
}

func settle[T any](c chooser, settings map[string]*T) {
	for name, setting := range settings {
		*setting = choose(c, name, *setting)
	}
}

func demandKnown(kind string, names, known []string) {
	for _, name := range names {
		if !slices.Contains(known, name) {
			panic(&Violation{Check: checkSavedPlan, Detail: fmt.Sprintf("there is no %s %q", kind, name)})
		}
	}
}

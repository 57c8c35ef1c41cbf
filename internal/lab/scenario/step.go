package scenario

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/tomlfile"
)

// A Step is one line of the timeline. Steps run in order: each waits for its moment, and then acts.
type Step struct {
	At  Moment `toml:"at"`
	Do  string `toml:"do"`
	Say string `toml:"say"`

	// Each action takes some of these.
	Nodes   Nodes             `toml:"nodes"`
	Members Members           `toml:"members"`
	Stake   *chain.Stake      `toml:"stake"`
	Count   uint32            `toml:"count"`
	Blocks  uint32            `toml:"blocks"`
	Percent uint32            `toml:"percent"`
	Mbit    uint32            `toml:"mbit"`
	What    string            `toml:"what"`
	Set     string            `toml:"set"`
	By      tomlfile.Duration `toml:"by"`
	For     tomlfile.Duration `toml:"for"`
	Every   tomlfile.Duration `toml:"every"`
	Within  tomlfile.Duration `toml:"within"`
	Spread  bool              `toml:"spread"`
	OneWay  bool              `toml:"one_way"`
	FitDisk bool              `toml:"fit_disk"`
	Build   string            `toml:"build"`

	// Proposer chooses, in place of Nodes, the one whose turn the last await-turn found.
	Proposer bool `toml:"proposer"`
	// From narrows a partition to the links with the sites of these nodes.
	From Nodes `toml:"from"`
	// WholeSite adds every machine that shares a site with Nodes or Members.
	WholeSite bool `toml:"whole_site"`

	flood []chain.Registration
}

// An action is a value of the key "do", with the other keys that it needs and allows. It needs one of "a|b".
type action struct {
	run           func(*run, context.Context, *Step) error
	needs, allows string
}

var actions = map[string]action{
	"wait": {run: func(*run, context.Context, *Step) error { return nil }},

	"kill":                {run: onNodes((*run).kill), needs: "nodes|members"},
	"stop":                {run: onNodes((*run).stop), needs: "nodes|members"},
	"start":               {run: onNodes((*run).start), needs: "nodes|members", allows: "build"},
	"pause":               {run: onNodes((*run).pause), needs: "nodes|members|proposer", allows: "whole_site"},
	"resume":              {run: onNodes((*run).resume), needs: "nodes|members", allows: "whole_site"},
	"crash-loop":          {run: onNodes((*run).crashLoop), needs: "nodes|members every for"},
	"wipe":                {run: onNodes((*run).wipe), needs: "nodes|members", allows: "what"},
	"reboot":              {run: onNodes((*run).reboot), needs: "nodes|members"},
	"back-up":             {run: onNodes((*run).backUp), needs: "nodes|members"},
	"restore":             {run: onNodes((*run).restore), needs: "nodes|members", allows: "what"},
	"hang-first-proposer": {run: (*run).hangFirstProposer, needs: "for"},
	"corrupt":             {run: (*run).corrupt, needs: "nodes"},
	"censor":              {run: (*run).censor, needs: "nodes within"},
	"force-withdrawal":    {run: (*run).forceWithdrawal, needs: "within"},
	"await-suspended":     {run: onNodes((*run).awaitSuspended), needs: "nodes within"},
	"await-voting":        {run: onNodes((*run).awaitVoting), needs: "nodes|members|proposer within", allows: "whole_site"},

	"power-cycle": {run: onNodes((*run).powerCycle), needs: "nodes|members|proposer", allows: "whole_site"},
	"roll":        {run: (*run).roll, needs: "nodes|members within", allows: "for build"},
	"slow-disk":   {run: onNodes((*run).slowDisk), needs: "nodes|members", allows: "by"},

	"switch-protocol": {run: (*run).switchProtocol, needs: "within"},
	"expect-too-old":  {run: onNodes((*run).expectTooOld), needs: "nodes|members within"},

	"kill-inner":    {run: (*run).killInner, needs: "count"},
	"await-current": {run: (*run).awaitCurrent, needs: "within"},

	"partition": {run: (*run).partition, needs: "nodes|members", allows: "one_way whole_site from"},
	"lose":      {run: (*run).lose, needs: "nodes|members percent", allows: "whole_site"},
	"delay":     {run: (*run).delay, needs: "nodes|members by"},
	"throttle":  {run: (*run).throttle, needs: "nodes mbit"},
	"heal":      {run: (*run).heal},

	"kill-anchor":    {run: (*run).killAnchor},
	"start-anchor":   {run: (*run).startAnchor},
	"hold-proofs":    {run: holdProofs(true)},
	"release-proofs": {run: holdProofs(false)},
	"lag":            {run: (*run).lag, needs: "nodes", allows: "by spread"},
	"handover":       {run: onNodes((*run).handOver), needs: "nodes"},
	"signer-outage":  {run: onNodes((*run).signerOutage), needs: "nodes for"},
	"register":       {run: (*run).register, needs: "nodes stake"},
	"flood":          {run: (*run).flood, needs: "count"},
	"change-rules":   {run: (*run).changeRules, needs: "set within", allows: "for"},

	"pile-up":         {run: (*run).pileUp, needs: "blocks|for", allows: "fit_disk"},
	"await-blocks":    {run: (*run).awaitBlocks, needs: "blocks|for within"},
	"await-turn":      {run: (*run).awaitTurn, needs: "nodes|whole_site", allows: "members"},
	"expect-pace":     {run: (*run).expectPace, needs: "every for"},
	"expect-finality": {run: (*run).expectFinality, needs: "every for"},
	"expect-stall":    {run: (*run).expectStall, needs: "for"},
}

// arguments returns the action's keys that the step gives, with their values.
func (s *Step) arguments() map[string]any {
	given := map[string]any{}
	for field, value := range reflect.ValueOf(*s).Fields() {
		if key := field.Tag.Get("toml"); field.IsExported() && !value.IsZero() && key != "at" && key != "do" && key != "say" {
			given[key] = reflect.Indirect(value).Interface()
		}
	}
	return given
}

func (s *Step) String() string {
	text, arguments := s.Do, s.arguments()
	for _, key := range slices.Sorted(maps.Keys(arguments)) {
		text += fmt.Sprintf(" %s=%v", key, arguments[key])
	}
	return text
}

func (s *Step) check(size, members int) error {
	action, known := actions[s.Do]
	if !known {
		return fmt.Errorf("do is %q; want one of %s", s.Do, strings.Join(slices.Sorted(maps.Keys(actions)), ", "))
	}
	arguments := s.arguments()
	for key := range strings.FieldsSeq(action.needs) {
		if either := strings.Split(key, "|"); !slices.ContainsFunc(either, func(key string) bool { return arguments[key] != nil }) {
			return fmt.Errorf("%s needs %s", s.Do, strings.Join(either, " or "))
		}
	}
	for _, key := range slices.Sorted(maps.Keys(arguments)) {
		if !slices.Contains(strings.Fields(strings.ReplaceAll(action.needs, "|", " ")+" "+action.allows), key) {
			return fmt.Errorf("%s does not take %s", s.Do, key)
		}
		if d, ok := arguments[key].(tomlfile.Duration); ok && d.Duration < 0 {
			return fmt.Errorf("%s is negative", key)
		}
	}
	if !slices.Contains([]string{"", "old", "new"}, s.Build) {
		return fmt.Errorf(`build is %q; want "old" or "new"`, s.Build)
	}
	if s.folders() == nil {
		return fmt.Errorf(`what is %q; want "data", "signer" or "both"`, s.What)
	}
	if s.Percent > 100 {
		return fmt.Errorf("percent is %d; want at most 100", s.Percent)
	}
	if s.From.given() && !s.WholeSite {
		return errors.New("from needs whole_site")
	}
	return errors.Join(s.Nodes.check("nodes", size), s.From.check("from", size), s.Members.check(members))
}

func (s *Scenario) checkSteps() error {
	registered, chosen := false, false
	for i := range s.Steps {
		step := &s.Steps[i]
		if err := step.check(s.size(), int(s.Cluster.Anchors)); err != nil {
			return fmt.Errorf("step %d: %w", i+1, err)
		}
		if step.At.event == atDeadline && !registered {
			return fmt.Errorf("step %d: there is no deadline before a register or flood step", i+1)
		}
		if step.Members.word == sameMembers && !chosen {
			return fmt.Errorf("step %d: no step before it has chosen members", i+1)
		}
		if step.WholeSite && (len(s.Cluster.Sites) == 0 || (!step.Nodes.given() && !step.Members.given())) {
			return fmt.Errorf("step %d: whole_site needs cluster.sites, and nodes or members in the site", i+1)
		}
		if step.Proposer && (step.Nodes.given() || !slices.ContainsFunc(s.Steps[:i], func(s Step) bool { return s.Do == "await-turn" })) {
			return fmt.Errorf("step %d: proposer needs an await-turn before it, and no nodes", i+1)
		}
		chosen = chosen || step.Members.given()
		registered = registered || step.Do == "register" || step.Do == "flood"
	}
	return nil
}

// needsProxies reports whether sites or any step act on the links between nodes, and needsMemberProxies on those of members.
func (s *Scenario) needsProxies() bool {
	return len(s.Cluster.Sites) > 0 || slices.ContainsFunc(s.Steps, func(step Step) bool { return step.actsOnLinks() && step.Nodes.given() })
}

func (s *Scenario) needsMemberProxies() bool {
	return len(s.Cluster.Sites) > 0 || slices.ContainsFunc(s.Steps, func(step Step) bool { return step.actsOnLinks() && step.Members.given() })
}

func (s *Step) actsOnLinks() bool {
	return s.Do == "partition" || s.Do == "delay" || s.Do == "lose" || s.Do == "throttle"
}

package home

import (
	"path/filepath"

	"harbor.example/kestrel/internal/anchor/group"
	"harbor.example/kestrel/internal/base/disk"
	"harbor.example/kestrel/internal/base/tomlfile"
)

// GroupDir holds Raft's log. It is inside the data folder, so that whoever moves one log away moves both.
var GroupDir = filepath.Join(DataDir, "group")

// GroupConfig is the anchor's [group] table.
type GroupConfig struct {
	Name    string         `toml:"name" comment:"This member's name. No two homes may have the same."`
	Version uint64         `toml:"version,omitempty" comment:"The list below counts only until the group has a newer one, so change members with 'kestrel group'."`
	Members []MemberConfig `toml:"members,omitempty"`
}

// A MemberConfig is one of the group's first members.
type MemberConfig struct {
	Name string `toml:"name"`
	URL  string `toml:"url"`
	// Later members get their votes once they have started, and the chain does not wait for them.
	Later bool `toml:"later,omitempty"`
}

// GroupOf returns the settings of one member of a roster.
func GroupOf(name string, roster group.Roster) *GroupConfig {
	g := &GroupConfig{Name: name, Version: roster.Version}
	for _, seat := range roster.Seats {
		g.Members = append(g.Members, MemberConfig{Name: seat.Name, URL: seat.URL, Later: !seat.Votes})
	}
	return g
}

// Seat returns the member's name and first roster. An anchor with no [group] table is alone.
func (f *AnchorConfig) Seat() (name string, roster group.Roster) {
	if f.Group == nil {
		return group.DefaultName, group.Alone()
	}
	roster.Version = f.Group.Version
	for _, m := range f.Group.Members {
		roster.Seats = append(roster.Seats, group.Seat{Name: m.Name, URL: m.URL, Votes: !m.Later})
	}
	return f.Group.Name, roster
}

func (f *AnchorConfig) checkGroup(c *tomlfile.Checker) {
	if f.Group == nil {
		return
	}
	name, roster := f.Seat()
	err := group.CheckName(name)
	c.That(err == nil, "group.name", "%v", err)
	err = roster.Check()
	c.That(err == nil, "group.members", "%v", err)
	// Version 0 is a single anchor's, and two different rosters must never tie.
	c.That(len(roster.Seats) == 0 || roster.Version > 0, "group.version", "is missing; want 1 or more, and the same at each member")
}

// Member opens what the anchor needs for its part in the group.
func (a *Anchor) Member() (cfg group.Config, err error) {
	cfg.Name, cfg.Roster = a.Config.Seat()
	cfg.Dir, err = disk.OS(a.Path(GroupDir))
	return cfg, err
}

// CreateMember makes the home of another member, with this one's keys, token and chain, and none of its data.
func (a *Anchor) CreateMember(dir, listen string, settings *GroupConfig) error {
	config := a.Config
	config.Listen, config.Group, config.TLS = listen, settings, a.Config.TLSBeside(listen)
	if err := CreateAnchor(dir, a.Key, config, a.Genesis, a.Token); err != nil {
		return err
	}
	if own, _ := a.Config.Seat(); config.TLS != nil && own == settings.Name { // a certificate is one machine's
		if err := a.copyCertificate(dir); err != nil {
			return err
		}
	}
	return a.copyKeys(dir)
}

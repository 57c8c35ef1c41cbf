package cli

import (
	"strings"
	"testing"

	"harbor.example/kestrel/api"
)

func TestAllIsWellOnlyIfTheAnchorsMembersAre(t *testing.T) {
	voting, absent := api.AnchorMember{Counts: true, Voting: true}, api.AnchorMember{Counts: true}
	for want, g := range map[string]*api.AnchorGroup{
		"All is well":    {Leader: "a", Members: []api.AnchorMember{voting, voting, voting}},
		"2 of 3 members": {Leader: "a", Members: []api.AnchorMember{voting, voting, absent}},
		"no leader":      {Members: []api.AnchorMember{voting, voting, voting}},
		"has a warning":  {Leader: "a", Members: []api.AnchorMember{{Voting: true, Warnings: []api.MemberWarning{api.DiskLow}}}},
		"no word":        nil,
	} {
		if got := wellness(g); !strings.Contains(got, want) {
			t.Errorf("want %q, got %q", want, got)
		}
	}
}

package api

import (
	"slices"
	"testing"
)

func TestAListOfURLsIsSplitOnlyBetweenThem(t *testing.T) {
	for list, want := range map[string][]string{
		"":                                   {""},
		"a:1, b:2,":                          {"a:1", "b:2"},
		"http://op:x,y@a:1/k,l":              {"http://op:x,y@a:1/k,l"},
		" http://op:x,y@a:1 , https://b:2\n": {"http://op:x,y@a:1", "https://b:2"},
	} {
		if got := SplitURLs(list); !slices.Equal(got, want) {
			t.Errorf("%q gave %q", list, got)
		}
	}
	if got := RedactList("http://op:x,y@a:1,https://op:z@b:2/key"); got != "http://a:1,https://b:2/..." {
		t.Errorf("got %s", got)
	}
}

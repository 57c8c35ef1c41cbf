package api

import (
	"errors"
	"slices"
	"strings"
	"testing"
)

func TestEventsAreReadAsServersWriteThem(t *testing.T) {
	var got []string
	stream := ": alive\r\n\r\nid: 1\r\nevent: block\r\ndata: {\r\ndata:}\r\n\r\nevent:final\ndata:7\n\n" + CutOffComment + "\n\nevent: reset\ndata: 8\n\n"
	err := ReadEvents(strings.NewReader(stream), func(name string, data []byte) error {
		got = append(got, name+"="+string(data))
		return nil
	})
	if want := []string{"=", "block= {}", "final=7"}; !slices.Equal(got, want) || !errors.Is(err, ErrCutOff) {
		t.Errorf("got %q, %v; want %q", got, err, want)
	}
	if err := ReadEvents(strings.NewReader("event: block\ndata: half"), func(string, []byte) error { return ErrCutOff }); err == nil || errors.Is(err, ErrCutOff) {
		t.Errorf("a stream that ends in the midst of an event gave %v", err)
	}
}

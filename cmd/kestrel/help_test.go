package main

import (
	"strings"
	"testing"

	"harbor.example/kestrel/internal/lab/devnet/devnettest"
)

func TestHelpIsAlsoAWord(t *testing.T) {
	for typed, want := range map[string]string{"help": "kestrel <command>", "help launch join": "kestrel launch join", "wallet help": "kestrel wallet"} {
		if out, err := devnettest.Command(t, strings.Fields(typed)...).CombinedOutput(); err != nil || !strings.HasPrefix(string(out), "Usage: "+want) {
			t.Errorf("kestrel %s gave %v: %s", typed, err, out)
		}
	}
}

package cli

import (
	"strings"
	"testing"
	"time"
)

func TestIntegerFlagsAreDecimal(t *testing.T) {
	parse := func(line string) (got root, err error) {
		_, err = newParser(t.Context(), &got).Parse(strings.Fields(line))
		return got, err
	}
	got, err := parse("devnet --dir d --wallets 0100 --validators 010 --standby 1_000")
	if d := got.Devnet; err != nil || d.Wallets != 100 || d.Validators != 10 || d.Standby != 1000 {
		t.Errorf("got %+v, %v", d, err)
	}
	got, err = parse("wallet new --test-wallet 010")
	if n := got.Wallet.New.TestWallet; err != nil || n == nil || *n != 10 {
		t.Errorf("got %v, %v", n, err)
	}
	got, err = parse("load --start=-010 --seed 18446744073709551615 --for 90s")
	if l := got.Load; err != nil || l.Start != -10 || l.Seed != 1<<64-1 || l.For != 90*time.Second {
		t.Errorf("got %+v, %v", l, err)
	}
	for _, flag := range []string{"--wallets=0x10", "--wallets=9223372036854775808", "--validators=65536", "--validators=-1", "--wallets"} {
		if _, err := parse("devnet --dir d " + flag); err == nil {
			t.Errorf("%s was accepted", flag)
		}
	}
}

package home

import "testing"

func TestANewMemberServesTLSAtAnAddressOfItsOwn(t *testing.T) {
	from := AnchorConfig{Listen: "10.0.0.1:7100", TLS: &TLSConfig{Listen: "203.0.113.1:443"}}
	for listen, want := range map[string]string{"10.0.0.1:7100": "203.0.113.1:443", "10.0.0.2:7100": "10.0.0.2:443", "10.0.0.1:80": "203.0.113.1:443"} {
		if got := from.TLSBeside(listen).Listen; got != want {
			t.Errorf("beside %s it listens on %s, want %s", listen, got, want)
		}
	}
}

package remote

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"harbor.example/kestrel/chain"
)

// MaxLag is the longest lag that a reader can be given.
const MaxLag = 24 * time.Hour

// Faults are the outages that the anchor simulates. A single anchor forgets them when it restarts.
type Faults struct {
	// HoldProofs loses every proof, as if no prover were running.
	HoldProofs bool
	// Lag is how late each reader learns what the anchor knows.
	Lag map[chain.Key]time.Duration
}

type faultsJSON struct {
	HoldProofs bool           `json:"hold_proofs"`
	Lag        map[string]any `json:"lag,omitempty"`
}

// MarshalJSON writes each lag as text, such as "4s".
func (f Faults) MarshalJSON() ([]byte, error) {
	text := faultsJSON{HoldProofs: f.HoldProofs, Lag: map[string]any{}}
	for reader, lag := range f.Lag {
		text.Lag[reader.String()] = lag.String()
	}
	return json.Marshal(text)
}

// UnmarshalJSON refuses unknown fields: a misspelt fault would pass for none.
func (f *Faults) UnmarshalJSON(data []byte) error {
	var text faultsJSON
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&text); err != nil {
		return err
	}
	lags := make(map[chain.Key]time.Duration, len(text.Lag))
	for name, value := range text.Lag {
		var reader chain.Key
		if err := reader.UnmarshalText([]byte(name)); err != nil {
			return fmt.Errorf("lag: node key %.80q: %w", name, err)
		}
		lag, err := ParseDuration(fmt.Sprint(value), MaxLag)
		if err != nil {
			return fmt.Errorf("lag of %s: %w", reader, err)
		}
		lags[reader] = lag
	}
	*f = Faults{HoldProofs: text.HoldProofs, Lag: lags}
	return nil
}

// ParseDuration reads a lag or a wait, as it may have been typed.
func ParseDuration(text string, limit time.Duration) (time.Duration, error) {
	d, err := time.ParseDuration(strings.TrimSpace(text))
	if err != nil || d < 0 || d > limit {
		return 0, fmt.Errorf("want a duration from 0s to %s, such as 4s; got %.80q", limit, text)
	}
	return d, nil
}

package trust

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/wholefile"
)

// keysLast is how long a client goes without asking whether the anchor's key has been replaced.
const keysLast = time.Minute

// isFresh goes by the wall clock too, since the monotonic one stands still while the machine sleeps.
func isFresh(asked time.Time) bool {
	return max(time.Since(asked), time.Since(asked.Round(0))) < keysLast
}

// anchorKeys is what a client knows of the anchor's key.
type anchorKeys struct {
	// turn is held while the client asks.
	turn chan struct{}

	mu    sync.Mutex
	known anchor.Keys
	// trusted are keys that the anchor has had, by the word of the config or of a wallet's folder.
	trusted []chain.Key
	// retired counts the hand-overs that a node has shown. That ends the old key, but a thief may have named the new one.
	retired int
	// shown has what each node last showed. surveyed is when some node was last asked and answered.
	shown    map[string][]chain.Handover
	surveyed time.Time
	// confirmed is the time of the last question that the anchor or enough nodes answered.
	confirmed time.Time
	folders   []string
}

func (k *anchorKeys) now() anchor.Keys {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.known
}

func (k *anchorKeys) isBehind() bool { return k.fallsShort(k.known) }

func (k *anchorKeys) fallsShort(line anchor.Keys) bool {
	return len(line.Handovers) < k.retired || slices.ContainsFunc(k.trusted, func(key chain.Key) bool { return !line.Has(key) })
}

var errKeyReplaced = errors.New("the anchor's key has been replaced, and only the anchor can name the new one")

// follow takes the hand-overs of checked terms, and refuses them if their key is known to be retired.
func (k *anchorKeys) follow(v chain.Verifier, shown []chain.Handover, asked time.Time) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	before := k.known.Current()
	line, err := k.known.Follow(v, shown)
	if err != nil {
		return fmt.Errorf("the terms are %w", err)
	}
	if k.fallsShort(line) {
		return fmt.Errorf("the terms are %w", anchor.ErrRetired)
	}
	if k.isDisputed(line) {
		return fmt.Errorf("the terms are %w", anchor.ErrRivalKeys)
	}
	if isFresh(k.surveyed) && k.surveyed.Before(asked) { // terms are worth no more than the nodes' word that their key still counts
		asked = k.surveyed
	}
	if k.known, k.confirmed = line, asked; line.Current() != before {
		return k.save(k.folders...)
	}
	return nil
}

// isDisputed reports that a line has a new key which no more nodes show than show another in its place.
func (k *anchorKeys) isDisputed(line anchor.Keys) bool {
	for i := len(k.known.Handovers); i < len(line.Handovers); i++ {
		same, other := 0, 0
		for _, shown := range k.shown {
			if i < len(shown) && shown[i].Key == line.Handovers[i].Key {
				same++
			} else if i < len(shown) {
				other++
			}
		}
		vouched := slices.ContainsFunc(line.Handovers[i:], func(h chain.Handover) bool { return slices.Contains(k.trusted, h.Key) })
		if other > 0 && other >= same && !vouched {
			return true
		}
	}
	return false
}

// hear takes the hand-overs that a node shows.
func (k *anchorKeys) hear(v chain.Verifier, node string, shown []chain.Handover) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if _, err := k.known.Follow(v, shown); err != nil {
		return err
	}
	k.shown[node] = shown
	k.retired = max(k.retired, min(len(shown), len(k.known.Handovers)+1))
	for i, h := range shown {
		if i >= len(k.known.Handovers) && slices.Contains(k.trusted, h.Key) {
			k.known.Handovers, k.retired = shown[:i+1], min(len(shown), i+2)
		}
	}
	return nil
}

// confirm notes that enough nodes have answered a question.
func (k *anchorKeys) confirm(asked time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.confirmed = asked
}

// noteSurvey takes the zero time to have the nodes asked again.
func (k *anchorKeys) noteSurvey(asked time.Time) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.surveyed = asked
}

func (k *anchorKeys) needsSurvey() bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	return !isFresh(k.surveyed)
}

// newest returns the keys, and an error unless a fresh answer has shown them to be the newest.
func (k *anchorKeys) newest() (anchor.Keys, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case k.isBehind():
		return k.known, errKeyReplaced
	case !isFresh(k.confirmed):
		return k.known, errors.New("neither the anchor nor enough nodes say whether the anchor's key has been replaced")
	}
	return k.known, nil
}

// A wallet's folder has an empty file for each key that was seen, so that no two processes can undo each other's.
func (k *anchorKeys) markPrefix() string {
	return fmt.Sprintf("%.16s.anchor-", k.known.ChainID.String())
}

func (k *anchorKeys) save(folders ...string) error {
	for _, dir := range folders {
		if err := wholefile.WriteBytes(filepath.Join(dir, k.markPrefix()+k.known.Current().String()), 0o600, nil); err != nil {
			return fmt.Errorf("note the anchor's new key: %w", err)
		}
	}
	return nil
}

// rememberIn trusts the keys that a folder names, and has it name those to come.
func (k *anchorKeys) rememberIn(dir string) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	if slices.Contains(k.folders, dir) {
		return nil
	}
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	for _, file := range files {
		var key chain.Key
		if text, isMark := strings.CutPrefix(file.Name(), k.markPrefix()); isMark && key.UnmarshalText([]byte(text)) == nil {
			k.trusted = append(k.trusted, key)
		}
	}
	if k.folders = append(k.folders, dir); len(k.known.Handovers) == 0 || k.isBehind() {
		return nil
	}
	return k.save(dir)
}

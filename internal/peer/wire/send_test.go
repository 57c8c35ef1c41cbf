package wire

import (
	"encoding/hex"
	"hash/crc32"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/base/codec"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/payments/store"
	"harbor.example/kestrel/internal/peer/shard"
	"harbor.example/kestrel/tx/trie"
)

var samples = map[string]*Message{
	"envelope":      About(full[*Envelope]()),
	"plea":          About(full[*Plea]()),
	"place":         About(full[*Place]()),
	"assurance":     About(full[*Assurance]()),
	"report":        About(full[*Report]()),
	"survey":        About(full[*Survey]()),
	"oldsurvey":     About(withoutSavedStart(full[*Survey]())),
	"outline":       About(full[*Outline]()),
	"span":          About(full[*OldSpan]()),
	"intent":        About(full[*Intent]()),
	"want":          About(full[*Want]()),
	"standins":      About(full[*StandIns]()),
	"posts":         About(Posts(full[[]byte]())),
	"checked":       About(Checked(full[[]byte]())),
	"offered":       About(Offered{Payments: full[[]byte]()}),
	"datedoffer":    About(Offered{[]byte{1}, 6}),
	"failing":       News{Status: &Status{Failing: true}}.Alone(),
	"pulled":        About(Pulled(full[[][]byte]())),
	"lacks":         About(Lacks(full[[]RunName]())),
	"archives":      About(withoutGap(full[[]ArchiveMark]())),
	"archivegap":    About(Archives(full[[]ArchiveMark]())),
	"accusation":    About(full[*Accusation]()),
	"withdrawn":     About(Withdrawn(full[[]RunName]())),
	"wantruns":      About(WantRuns(full[[]RunName]())),
	"commits":       About(Commits(full[[]chain.Certificate]())),
	"headers":       About(Headers(full[[]chain.Header]())),
	"batchheaders":  About(BatchHeaders(full[[]chain.BatchHeader]())),
	"refused":       About((*Refused)(full[*Want]())),
	"collection":    About(full[*Collection]()),
	"post":          About(Posted{Post: full[*Post](), Votes: full[[]chain.Vote]()}),
	"tracked":       About(full[*Part]().Over(Share{Shard: full[*shard.Shard](), Tracks: 4})),
	"probe":         About(full[*Probe]()),
	"spared":        News{Status: &Status{Spared: 3, Stamp: 4}}.Alone(),
	"echo":          About(Echo{Ping: 4, Pong: 5}),
	"missed":        About(Missed{}),
	"pushed":        About(Pushed{plainBatch()}),
	"batch":         About(Batch{plainBatch()}),
	"attached":      About(Batch{full[*chain.Batch]()}),
	"piece":         About(Piece{plainPiece()}),
	"lasting":       About(Piece{lastingPiece()}),
	"run":           About(Run{full[[]byte](), full[*RunName](), 6}),
	"handed":        About(Handed{full[[]byte](), true}),
	"round":         About(Round{Valid: full[*chain.Certificate](), Proposal: plainProposal(), Batch: plainBatch()}),
	"proposalshare": About(plainProposal().Over(Share{Shard: full[*shard.Shard](), Relay: true})),
	"instalment":    About(Round{Proposal: full[*Proposal]()}),
	"partshare":     About(full[*Part]().Over(Share{Shard: full[*shard.Shard](), Relay: true})),
	"bundleshare":   About(full[*Bundle]().Over(Share{Shard: full[*shard.Shard](), Relay: true})),
	"news":          withoutTracks(withoutLaterWords(full[News]())).Alone(),
	"calls":         News{Status: &Status{Calls: true}}.Alone(),
	"speed":         News{Status: &Status{Speed: 9}}.Alone(),
	"turns":         News{Status: &Status{Turns: full[Turns]()}}.Alone(),
	"both":          News{Status: &Status{}}.With(&Want{}),
}

func recordedMessages() map[string]string {
	recorded := map[string]string{}
	for line := range strings.Lines(string(must.Get(os.ReadFile("testdata/messages.hex")))) {
		name, text, _ := strings.Cut(strings.TrimSpace(line), " ")
		recorded[name] = text
	}
	return recorded
}

// The file was written by 7757f6f0, whose senders filled in Message themselves. A change to it is a change of the protocol.
func TestMessagesKeepTheirRecordedBytes(t *testing.T) {
	recorded := recordedMessages()
	for name, m := range samples {
		if got := hex.EncodeToString(codec.Encode(m)); got != recorded[name] {
			t.Errorf("%s is sent as\n%s, and was\n%s", name, got, recorded[name])
		}
		var read Message
		if err := codec.Decode(must.Get(hex.DecodeString(recorded[name])), &read); err != nil || !reflect.DeepEqual(&read, m) {
			t.Errorf("%s is read as %+v: %v", name, read, err)
		}
	}
}

func TestEveryFieldIsRecorded(t *testing.T) {
	for field := range reflect.TypeFor[Message]().Fields() {
		has := func(m *Message) bool { return !reflect.ValueOf(*m).FieldByIndex(field.Index).IsZero() }
		if !slices.ContainsFunc(slices.Collect(maps.Values(samples)), has) {
			t.Errorf("no sample has %s", field.Name)
		}
	}
}

func TestAHandlerGetsTheSubjectThatWasSent(t *testing.T) {
	for name, m := range samples {
		if about := m.Subjects(); m.Status == nil && (len(about) != 1 || !reflect.DeepEqual(About(about[0]), m)) {
			t.Errorf("%s arrives as %+v", name, about)
		}
	}
}

func withoutLaterWords(n News) News {
	n.Status.Calls, n.Status.Speed, n.Status.Failing = false, 0, false
	return n
}

func withoutSavedStart(s *Survey) *Survey {
	s.SavedStart = nil
	return s
}

func withoutGap(marks Archives) Archives {
	marks[0].After, marks[0].GapSignature = 0, chain.Signature{}
	return marks
}

func withoutTracks(n News) News {
	n.Status.Spared, n.Status.Stamp, n.Status.Turns = 0, 0, Turns{}
	return n
}

func plainProposal() *Proposal {
	p := full[*Proposal]()
	p.Instalment = nil
	return p
}

// Protocol 7's report has fields that are no longer read.
func TestTheLastReleasesReportIsRead(t *testing.T) {
	var read Message
	want := full[*Report]()
	want.Read = nil
	if err := codec.Decode(must.Get(hex.DecodeString(recordedMessages()["oldreport"])), &read); err != nil || !reflect.DeepEqual(read.Report, want) {
		t.Errorf("it is read as %+v: %v", read.Report, err)
	}
}

func plainBatch() *chain.Batch {
	b := full[*chain.Batch]()
	b.Attached = nil
	return b
}

func plainPiece() *store.SnapshotPiece {
	p := full[*store.SnapshotPiece]()
	p.Lasting, p.AnchoredLasting = nil, nil
	return p
}

func lastingPiece() *store.SnapshotPiece {
	p := full[*store.SnapshotPiece]()
	p.Lasting, _ = (*trie.Trie)(nil).With([]trie.Record{{Value: []byte{1}}}).Cut(0)
	p.AnchoredLasting.Records.Page = nil // only a client asks for one
	return p
}

// full returns a value with every field set, each by its own name.
func full[T any]() (value T) {
	set(reflect.ValueOf(&value).Elem(), "")
	return value
}

func set(v reflect.Value, path string) {
	number := uint64(crc32.ChecksumIEEE([]byte(path)))%100 + 1
	switch kind := v.Kind(); {
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		set(v.Elem(), path)
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		set(v.Index(0), path)
	case kind == reflect.Array:
		set(v.Index(0), path)
	case kind == reflect.Struct:
		for field, value := range v.Fields() {
			if field.IsExported() {
				set(value, path+"."+field.Name)
			}
		}
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.String:
		v.SetString(path)
	case v.CanInt():
		v.SetInt(int64(number))
	default:
		v.SetUint(number)
	}
}

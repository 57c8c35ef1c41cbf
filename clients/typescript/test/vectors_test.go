package test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"harbor.example/kestrel/chain"
	"harbor.example/kestrel/internal/anchor"
	"harbor.example/kestrel/internal/base/must"
	"harbor.example/kestrel/internal/genesis"
	"harbor.example/kestrel/internal/lab/devnet/devnettest"
	"harbor.example/kestrel/internal/payments/receiptproof"
	"harbor.example/kestrel/keys"
)

const refused = "refused"

// A question goes to both sides. The vectors are made anew on each run, so neither side can change alone.
type question struct {
	Call string   `json:"call"`
	Args []string `json:"args"`
	want string
}

func ask(call, answer string, err error, args ...string) question {
	if err != nil {
		answer = refused
	}
	return question{call, args, answer}
}

func text(value any) string { return string(must.Get(json.Marshal(value))) }

// misspelt returns a value's JSON with each number, hash or flag changed in turn, with each
// list cut short, and with each of its outer fields left out.
func misspelt(value any) (texts []string) {
	var root map[string]any
	decoder := json.NewDecoder(strings.NewReader(text(value)))
	decoder.UseNumber()
	_ = decoder.Decode(&root) // it was just written
	var walk func(node any, set func(any))
	walk = func(node any, set func(any)) {
		switch node := node.(type) {
		case map[string]any:
			for _, key := range slices.Sorted(maps.Keys(node)) {
				walk(node[key], func(v any) { node[key] = v })
			}
			return
		case []any:
			for i := range node {
				walk(node[i], func(v any) { node[i] = v })
			}
			set(node[:max(len(node), 1)-1])
		case bool:
			set(!node)
		case json.Number:
			set(must.Get(strconv.ParseUint(node.String(), 10, 64)) ^ 1)
		case string:
			set(node[:len(node)-1] + map[bool]string{true: "1", false: "0"}[strings.HasSuffix(node, "0")])
		}
		texts = append(texts, text(root))
		set(node)
	}
	walk(root, nil)
	for key, field := range root {
		if _, isObject := field.(map[string]any); isObject && key != "since" {
			without := maps.Clone(root)
			delete(without, key)
			texts = append(texts, text(without))
		}
	}
	return texts
}

func read[T any](text string) *T {
	value := new(T)
	if err := json.Unmarshal([]byte(text), value); err != nil {
		panic(err)
	}
	return value
}

func (s *story) askProof(proof string, id chain.Hash, terms *anchor.Terms) question {
	verdict, err := s.checker.Verify(read[receiptproof.Proof](proof), id, terms)
	r, place := verdict.Receipt, "nowhere"
	if !r.Batch.IsZero() {
		place = fmt.Sprintf("%s %d %d", r.Batch, r.Index, r.Time)
	}
	return ask("proof", fmt.Sprintf("%s %s %s %s", r.Status, r.Reason, place, verdict.Block.Hash()), err, proof, id.String(), text(terms))
}

func (s *story) proofQuestions(t *testing.T) (questions []question) {
	terms, paid, rivalNonce := s.terms(asIs), s.anchored(4), s.payments[1].Nonce
	// The Go side must give the answer that is named, or the two could agree by refusing everything.
	add := func(want string, p receiptproof.Proof, terms *anchor.Terms) {
		t.Helper()
		q := s.askProof(text(p), p.Payment.ID(s.ID), terms)
		if questions = append(questions, q); !strings.HasPrefix(q.want, want) {
			t.Errorf("the Go side says %q, want %q", q.want, want)
		}
	}
	committed := s.certified(paid, 5, asIs)
	for want, p := range map[string]receiptproof.Proof{
		"final": paid, "dropped insufficient_funds": s.anchored(overdraft),
		"committed": committed, "failed": s.certified(s.anchored(overdraft), 5, asIs),
		"dropped replaced": s.displaced(s.payment(rivalNonce, batchSecond)), "dropped expired": s.expired(s.payment(nextNonce, batchSecond-1)),
	} {
		add(want, p, terms)
		for _, lie := range misspelt(p) {
			questions = append(questions, s.askProof(lie, p.Payment.ID(s.ID), terms))
		}
	}
	add("dropped expired", s.displaced(s.payment(rivalNonce, batchSecond-1)), terms)
	add("committed", committed, s.terms(func(t *anchor.Terms) { t.Required, t.Cursor = 5, 5 }))

	stranger := s.payment(rivalNonce, batchSecond)
	stranger.From = stranger.To
	twice, both, twoFacts, late := s.certified(paid, 5, asIs), committed, paid, committed
	twice.Certificate.Signers[1], twice.Certificate.Signatures[1] = 0, twice.Certificate.Signatures[0]
	both.Anchored, twoFacts.Account = paid.Anchored, &s.account
	lateParent := chain.Header{Tip: s.batches[0].Ref()}
	late = s.certified(late, 5, func(c *chain.Certificate) { c.Header.Parent = lateParent.Hash() })
	late.Parent = &lateParent
	for _, lie := range []receiptproof.Proof{
		s.displaced(s.payments[1]), s.displaced(s.payment(rivalNonce+1, batchSecond)), s.displaced(stranger),
		s.expired(s.payment(nextNonce, batchSecond)), s.expired(s.payment(nextNonce-1, batchSecond-1)),
		s.certified(s.displaced(s.payment(rivalNonce, batchSecond)), 5, asIs), s.certified(s.expired(s.payment(nextNonce, 1)), 5, asIs),
		s.certified(paid, 4, asIs), s.certified(paid, 5, func(c *chain.Certificate) { c.Step = chain.Prevote }),
		s.certified(paid, 5, func(c *chain.Certificate) { c.Header.SetHash[0]++ }), twice, both, twoFacts, late,
	} {
		add(refused, lie, terms)
	}
	spare := s.certified(paid, 6, asIs)
	spare.Certificate.Signers = spare.Certificate.Signers[:5]
	add(refused, spare, terms)
	beyond := s.anchored(4)
	beyond.Inclusion.Index += 8
	add(refused, beyond, terms)
	for _, change := range []func(*anchor.Terms){
		func(t *anchor.Terms) { t.Fork++ },
		func(t *anchor.Terms) { t.Fork-- },
		func(t *anchor.Terms) { t.Registrations, t.Cursor = 3, 3 },
		func(t *anchor.Terms) { t.Cursor = 5 },
		func(t *anchor.Terms) { t.Required, t.Cursor, t.Set = 5, 5, chain.NewSet(s.set.Members(), 5) },
	} {
		add(refused, committed, s.terms(change))
	}
	return questions
}

func (s *story) termsAndBalanceQuestions() (questions []question) {
	last := s.terms(asIs)
	next := s.terms(func(t *anchor.Terms) { t.Since, t.Log.Len = last.Log, 12 })
	short, diverged := *next, s.terms(func(t *anchor.Terms) { t.Since.Len = last.Log.Len })
	short.Validators = nil
	replayed := s.terms(func(t *anchor.Terms) { t.Since, t.Challenge = last.Log, chain.Hash{9} })
	for _, terms := range append(misspelt(next), text(next), text(short), text(diverged), text(replayed), text(last)) {
		for before, q := range map[string]anchor.Question{"": {}, text(last): {Since: last.Log, Set: s.set}} {
			q.Challenge = s.challenge
			got := read[anchor.Terms](terms)
			questions = append(questions, ask("terms", got.SetHash.String(), got.Check(s.ID, s.Genesis.Anchor, keys.Verifier{}, q), terms, s.challenge.String(), before))
		}
	}
	for _, p := range []receiptproof.Balance{{Account: s.account, Batch: s.batches[1], Anchored: s.entry()}, {Account: s.account, Batch: s.Genesis.Batch()}} {
		for i, proof := range append([]string{text(p), text(p), text(p)}, misspelt(p)...) {
			address := devnettest.Wallet(max(2-i, 0)).Public()
			account, block, err := s.checker.VerifyBalance(read[receiptproof.Balance](proof), address)
			questions = append(questions, ask("balance", fmt.Sprintf("%d %d %s", account.Balance, account.Nonce, block.Hash()), err, proof, address.String()))
		}
	}
	return questions
}

func (s *story) keyQuestions() (questions []question) {
	for i := range uint64(4) {
		p := s.payment(i<<62, math.MaxUint64>>(20*i))
		questions = append(questions, ask("sign", hex.EncodeToString(p.Signature[:]), nil, seedOf(0), text(p)))
	}
	good := keys.FormatAddress(devnettest.Wallet(0).Public())
	addresses := []string{good, " 0x" + good + "\r\n", strings.ToLower(good), "0X" + strings.ToUpper(good), good[1:], "", strings.Replace(good, "c", "C", 1), strings.Replace(good, "C", "c", 1)}
	for i := range uint64(64) {
		addresses = append(addresses, chain.Digest("any", nil, i).String())
	}
	// These are of small order, and the last three are not in their canonical form.
	small := []chain.Key{{}, {1}, {0: 1, 31: 0x80}}
	for _, low := range []byte{0xed, 0xee} {
		small = append(small, chain.Key(slices.Concat([]byte{low}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})))
	}
	for _, key := range small {
		addresses = append(addresses, key.String())
		for _, r := range small {
			for _, scalar := range []byte{0, 1} {
				c := chain.Claim{Key: key, Signature: chain.Signature{32: scalar}}
				copy(c.Signature[:], r[:])
				questions = append(questions, ask("signature", fmt.Sprint(keys.Verifier{}.Verify(c)), nil, key.String(), c.Digest.String(), hex.EncodeToString(c.Signature[:])))
			}
		}
	}
	for _, typed := range addresses {
		address, err := keys.ParseAddressAsRead(typed)
		questions = append(questions, ask("address", keys.FormatAddress(address), err, typed))
	}
	return questions
}

func (s *story) genesisQuestions(t *testing.T) (questions []question) {
	g := *s.Genesis
	g.Name, g.Time, g.Fee, g.MaxValidators = "Häfen \"港\" 🚢", 1_800_000_000_123, math.MaxInt64, 4
	g.Epoch, g.BlockInterval = 364*24*time.Hour+time.Nanosecond, 1500*time.Microsecond
	g.Validators = slices.Clone(g.Validators)
	g.Validators[5].Stake = chain.MaxStake
	file := fileOf(&g)
	edited := func(from, to string) string {
		if !strings.Contains(file, from) {
			t.Fatalf("no %s in\n%s", from, file)
		}
		return strings.Replace(file, from, to, 1)
	}
	for _, file := range []string{
		file, fileOf(s.Genesis), "\uFEFF" + strings.ReplaceAll(file, "\n", " \r\n"), strings.TrimSpace(file), "",
		edited("1.5ms", "0"), edited("1.5ms", "1 s 250µs"), edited("1.5ms", ".5s"), edited("1.5ms", "15"), edited("1.5ms", "s"),
		edited(".123Z", ".1239+02:00"), edited(".123Z", ""), edited("version = 1", "version = 2"), edited("\nfee =", "\norder_table = 500\nfee ="), edited("\nfee =", "\n#fee ="),
		edited("ä", "a\u0308"), strings.Replace(edited("ä", "a\u0308"), "name_form =", "#", 1), edited("'NFC'", "'NFD'"), edited("'NFC'", "'nfc'"),
		edited("\nfee =", "\nFee ="), edited("\nstake =", "\nSTAKE ="),
		edited(g.Anchor.String(), " 0x"+strings.ToUpper(g.Anchor.String())),
	} {
		var answer string
		got, err := genesis.Read(writeFile(t, "genesis.toml", file))
		if err == nil {
			block := got.Header()
			answer = fmt.Sprintf("%s %s", got.ChainID(), block.Hash())
		}
		questions = append(questions, ask("genesis", answer, err, file))
	}
	return questions
}

// It runs in Node, which the client also serves, and the other tests in Chromium.
func TestTheClientAnswersAsTheGoSideDoes(t *testing.T) {
	t.Parallel()
	s := newStory(6)
	wantAnswers(t, fileOf(s.Genesis), slices.Concat(s.proofQuestions(t), s.termsAndBalanceQuestions(), s.keyQuestions(), s.genesisQuestions(t)))
}

func wantAnswers(t *testing.T, genesisFile string, questions []question) {
	node := exec.CommandContext(t.Context(), "node", "--require", filepath.Join(esbuild(t, "page.ts"), "page.js"), "--eval",
		`answer(...JSON.parse(fs.readFileSync(0))).then((answers) => console.log(JSON.stringify(answers)))`)
	node.Stdin, node.Stderr = strings.NewReader(text([]any{genesisFile, questions})), t.Output()
	out, err := node.Output()
	must.Pass(t, err)
	answers, refusals := *read[[]string](string(out)), 0
	for i, q := range questions {
		if verdict, _, _ := strings.Cut(answers[i], ": "); verdict != q.want {
			t.Errorf("%s(%s)\n got %s\nwant %s", q.Call, q.Args, answers[i], q.want)
		} else if verdict == refused {
			refusals++
		}
	}
	t.Logf("%d questions, of which both sides refuse %d", len(questions), refusals)
}

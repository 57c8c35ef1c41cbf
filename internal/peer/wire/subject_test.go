package wire

import (
	"bytes"
	"os"
	"reflect"
	"slices"
	"testing"

	"harbor.example/kestrel/internal/base/must"
)

// A field that is added to Message with no subject would never reach a handler.
func TestEachFieldIsOneSubjectOrRidesAlong(t *testing.T) {
	details := []string{"Shard", "Relay", "Tracks", "Notice", "After", "CutAt"}
	seen := map[reflect.Type]bool{}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[Message]()) {
		if _, isNews := reflect.TypeFor[News]().FieldByName(field.Name); isNews || slices.Contains(details, field.Name) {
			continue
		}
		var m Message
		value := reflect.ValueOf(&m).Elem().FieldByIndex(field.Index)
		switch value.Kind() {
		case reflect.Pointer:
			value.Set(reflect.New(field.Type.Elem()))
		case reflect.Slice:
			value.Set(reflect.MakeSlice(field.Type, 1, 1))
		case reflect.Bool:
			value.SetBool(true)
		case reflect.Int64:
			value.SetInt(1)
		}
		about := m.Subjects()
		if len(about) != 1 {
			t.Fatalf("a message with only %s has subjects %v", field.Name, about)
		}
		seen[reflect.TypeOf(about[0])] = true
	}
	if subjects := bytes.Count(must.Get(os.ReadFile("send.go")), []byte(") fill(")); len(seen) != subjects {
		t.Errorf("fields make %d of the %d subjects", len(seen), subjects)
	}
}

package httpapi

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"harbor.example/kestrel/internal/base/wholefile"
	"harbor.example/kestrel/internal/replica"
)

// An Acknowledgement is an operator's word that the double signing seen so far, and any loss of the seat, have been dealt with.
// It is a file in the data folder, so that only who runs the node can give it, and it goes when the evidence does.
type Acknowledgement struct {
	Cases    int              `json:"cases"`
	LostSeat replica.LostSeat `json:"lost_seat,omitempty"`
}

const acknowledgementName = "acknowledged.json"

// ReadAcknowledgement acknowledges nothing if the file is missing or damaged, so the warning stays.
func ReadAcknowledgement(dataDir string) (a Acknowledgement) {
	if text, err := os.ReadFile(filepath.Join(dataDir, acknowledgementName)); err != nil || json.Unmarshal(text, &a) != nil {
		return Acknowledgement{}
	}
	return a
}

// dropStaleAcknowledgement removes one that has outlived its record of evidence, or it would cover cases yet to come.
func (con *console) dropStaleAcknowledgement() {
	if ReadAcknowledgement(con.DataDir).Cases > con.History.Incidents.Cases() {
		if err := os.Remove(filepath.Join(con.DataDir, acknowledgementName)); err != nil {
			con.Log.Error("an old acknowledgement may hide new double signing", "error", err)
		}
	}
}

// noteAcknowledged says what of an overview is news, given the one before. A seat that is won back can be lost anew.
func (con *console) noteAcknowledged(o, before *Overview) {
	seated := func(o *Overview) bool { return o.Ready && o.Stake > 0 && o.LostSeat == "" }
	won := seated(o) && !seated(before)
	if o.Evidence == 0 && o.LostSeat == "" && !won {
		return
	}
	a := ReadAcknowledgement(con.DataDir)
	o.NewEvidence, o.seatAcknowledged = o.Evidence > a.Cases, o.LostSeat == a.LostSeat
	if o.NewEvidence {
		kept := con.History.Incidents.Evidence()
		for _, proof := range kept[max(0, len(kept)-(o.Evidence-a.Cases)):] {
			if !slices.Contains(o.accused, proof.Validator) {
				o.accused = append(o.accused, proof.Validator)
			}
		}
	}
	if won && a.LostSeat != "" {
		if err := (Acknowledgement{Cases: a.Cases}).Write(con.DataDir); err != nil {
			con.Log.Error("an old acknowledgement may hide the next loss of this node's seat", "error", err)
		}
	}
}

// Write saves it where the node looks.
func (a Acknowledgement) Write(dataDir string) error {
	text, _ := json.Marshal(a) // it always encodes
	return wholefile.WriteBytes(filepath.Join(dataDir, acknowledgementName), 0o644, text)
}

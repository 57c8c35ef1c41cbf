package httpapi

import (
	"encoding/json"
	"os"
	"path/filepath"
)

// An Acknowledgement is an operator's word that the double signing seen so far has been dealt with.
// It is a file in the data folder, so that only who runs the node can give it, and it goes when the evidence does.
type Acknowledgement struct {
	Cases int `json:"cases"`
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
func (s *server) dropStaleAcknowledgement() {
	if ReadAcknowledgement(s.DataDir).Cases > s.History.Cases() {
		if err := os.Remove(filepath.Join(s.DataDir, acknowledgementName)); err != nil {
			s.Log.Error("an old acknowledgement may hide new double signing", "error", err)
		}
	}
}

// Write saves it where the node looks.
func (a Acknowledgement) Write(dataDir string) error {
	text, _ := json.Marshal(a) // a number always encodes
	return os.WriteFile(filepath.Join(dataDir, acknowledgementName), text, 0o644)
}

// Package tidelocktest starts throwaway clusters for a program's own tests.
package tidelocktest

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"testing"

	"tidelock"
)

// Start returns the configuration, for tidelock.New, of a new cluster that grants leases at once. The cluster
// is deleted when the test or the process ends. It needs the command tidelock on the PATH, or in TIDELOCK_PROGRAM.
func Start(t testing.TB) tidelock.Config {
	t.Helper()
	program := os.Getenv("TIDELOCK_PROGRAM")
	if program == "" {
		program = "tidelock"
	}
	var complaints bytes.Buffer
	command := exec.Command(program, "up", "--temporary", "--json")
	command.Stderr = &complaints
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		t.Fatalf("tidelocktest: %v", err)
	}
	var cluster struct{ Config, Key string }
	err = json.NewDecoder(output).Decode(&cluster)
	stop := func() {
		output.Close()
		command.Wait()
	}
	if err != nil || cluster.Config == "" {
		stop()
		t.Fatalf("tidelocktest: the cluster did not start: %s", &complaints)
	}
	t.Cleanup(stop)
	config, err := tidelock.LoadConfig(cluster.Config)
	if err != nil {
		t.Fatal(err)
	}
	config.KeyFile = cluster.Key
	return config
}

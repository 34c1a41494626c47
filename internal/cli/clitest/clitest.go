// Package clitest lets a test binary act as the seqkv binary, so that tests need no build step.
package clitest

import (
	"os"
	"strings"
	"testing"

	"github.com/seqkv/seqkv/internal/cli"
)

// Main is a TestMain. With a subcommand as its first argument, os.Args[0] runs as seqkv.
func Main(m *testing.M) {
	if len(os.Args) > 1 && !strings.HasPrefix(os.Args[1], "-") {
		cli.Main(cli.Environment{})
	}
	os.Exit(m.Run())
}

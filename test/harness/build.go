package harness

import (
	"fmt"
	"os/exec"
	"runtime/debug"
	"slices"
)

// FaultBinaryPackage is the seqkv command with the disk and the clock of package faultfs.
const FaultBinaryPackage = "github.com/seqkv/seqkv/test/cmd/faultseqkv"

// HasRaceDetector reports whether this process was built with the race detector.
func HasRaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// BuildBinary compiles a main package to outputPath, with the race detector if this process has
// it. moduleDirectory is inside the source tree to build, or "" for the working directory.
func BuildBinary(moduleDirectory, mainPackage, outputPath string, flags ...string) error {
	if HasRaceDetector() {
		flags = append(slices.Clip(flags), "-race")
	}
	command := exec.Command("go", slices.Concat([]string{"build", "-o", outputPath}, flags, []string{mainPackage})...)
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build %s: %w\n%s", mainPackage, err, output)
	}
	return nil
}

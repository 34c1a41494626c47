// Package overlay builds the simulator. It patches copies of the installed Go runtime, of package
// net and of the product, and passes them to "go build -overlay". No source file changes.
package overlay

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"go/version"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// mainPackage is the simulator, relative to the module.
const mainPackage = "./internal/simulation/cmd/simulate"

// ErrUnsupportedToolchain means that the patches of the standard library cannot be applied.
var ErrUnsupportedToolchain = errors.New("the simulation does not support this Go toolchain")

// Patch replaces the only occurrence of Original in the Go files at or below Path, tests excepted.
// A directory as Path lets the patch follow code that moves.
type Patch struct{ Path, Original, Replacement string }

// Overlay is a set of changed files.
type Overlay struct {
	moduleRoot, libraryRoot string
	// files maps an absolute path to its content. Empty content deletes the file.
	files map[string]string
}

// New returns the overlay of the simulator for the module that contains the working directory.
func New(ctx context.Context) (*Overlay, error) {
	output, err := exec.CommandContext(ctx, "go", "env", "-json", "GOROOT", "GOMOD", "GOMODCACHE", "GOVERSION").Output()
	if err != nil {
		return nil, fmt.Errorf("go env: %w", err)
	}
	var settings map[string]string
	if err := json.Unmarshal(output, &settings); err != nil {
		return nil, fmt.Errorf("go env: %w", err)
	}
	if actual := settings["GOVERSION"]; version.Lang(actual) != supportedVersion {
		return nil, fmt.Errorf("%w: version is %s, expected %s", ErrUnsupportedToolchain, actual, supportedVersion)
	}
	if strings.HasPrefix(settings["GOROOT"], settings["GOMODCACHE"]+string(filepath.Separator)) {
		return nil, fmt.Errorf("%w: GOROOT is below GOMODCACHE, where overlays are refused", ErrUnsupportedToolchain)
	}
	o := &Overlay{
		moduleRoot: filepath.Dir(settings["GOMOD"]), libraryRoot: filepath.Join(settings["GOROOT"], "src"),
		files: make(map[string]string),
	}
	return o, errors.Join(o.patchLibrary(), o.patchProduct(), o.patchCache())
}

func (o *Overlay) readFile(path string) (string, error) {
	if content, ok := o.files[path]; ok {
		return content, nil
	}
	content, err := os.ReadFile(path)
	return string(content), err
}

// visitSources calls visit for each Go file at or below root that is not part of a test.
func (o *Overlay) visitSources(root string, visit func(path, content string)) error {
	return filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (entry.Name() == "testdata" || entry.Name() == "simulation") {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		content, err := o.readFile(path)
		visit(path, content)
		return err
	})
}

// findPatchedFile returns the only file with patch.Original, before the replacement.
func (o *Overlay) findPatchedFile(root string, patch Patch) (foundPath, foundContent string, err error) {
	matchCount := 0
	err = o.visitSources(filepath.Join(root, patch.Path), func(path, content string) {
		if count := strings.Count(content, patch.Original); count > 0 {
			matchCount, foundPath, foundContent = matchCount+count, path, content
		}
	})
	if err == nil && matchCount != 1 {
		err = fmt.Errorf("%s has %d occurrences of %q, expected 1; update the patch",
			patch.Path, matchCount, patch.Original)
	}
	return foundPath, foundContent, err
}

func (o *Overlay) applyPatches(root string, patches []Patch) error {
	for _, patch := range patches {
		path, content, err := o.findPatchedFile(root, patch)
		if err != nil {
			return err
		}
		o.files[path] = strings.Replace(content, patch.Original, patch.Replacement, 1)
	}
	return nil
}

// Build writes the changed files and the simulator to directory, and returns the simulator's path.
func (o *Overlay) Build(ctx context.Context, directory string) (string, error) {
	replacements := make(map[string]string)
	for path, content := range o.files {
		replacements[path] = ""
		if content == "" {
			continue
		}
		replacements[path] = filepath.Join(directory, fmt.Sprintf("%d-%s", len(replacements), filepath.Base(path)))
		if err := os.WriteFile(replacements[path], []byte(content), 0o600); err != nil {
			return "", err
		}
	}
	manifest, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	manifestPath, binaryPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "simulate")
	if err := os.WriteFile(manifestPath, manifest, 0o600); err != nil {
		return "", err
	}
	command := exec.CommandContext(ctx, "go", "build",
		"-race=false", "-overlay", manifestPath, "-o", binaryPath, mainPackage)
	command.Dir, command.Env = o.moduleRoot, append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", mainPackage, err, output)
	}
	return binaryPath, nil
}

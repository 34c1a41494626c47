package main

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFunctionsOfTheRequestPathExist(t *testing.T) {
	rows := regexp.MustCompile("(?m)^\\| \\w+ \\| `([\\w/]+)` \\| `(?:(\\w+)\\.)?(\\w+)` \\|").FindAllStringSubmatch(
		readRepositoryFile(t, "docs/internals/request-path.md"), -1)
	require.NotEmpty(t, rows)
	for _, row := range rows {
		directory, receiver := filepath.Join("internal", strings.Replace(row[1], "bundled", "store/bundled", 1)), ""
		if row[2] != "" {
			receiver = `\(\w+ \*?` + row[2] + `\) `
		}
		declaration := regexp.MustCompile(`(?m)^func ` + receiver + row[3] + `\(`)
		paths, err := filepath.Glob(filepath.Join("..", "..", directory, "*.go"))
		require.NoError(t, err)
		require.True(t, slices.ContainsFunc(paths, func(path string) bool {
			return declaration.MatchString(readRepositoryFile(t, filepath.Join(directory, filepath.Base(path))))
		}), "docs/internals/request-path.md has the row %s, whose function does not exist", row[0])
	}
}

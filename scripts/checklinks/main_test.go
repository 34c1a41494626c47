package main

import (
	"os"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestRepositoryHasNoBrokenLink(t *testing.T) {
	problems, err := findBrokenLinks(os.DirFS("../.."))
	require.NoError(t, err)
	require.Empty(t, problems)
}

func TestBrokenLinksAreReported(t *testing.T) {
	for text, expectedCount := range map[string]int{
		"[a](docs/page.md#is-it-safe) [b](docs) [c](https://game.example/x)": 0,
		"`[a](missing)`\n```\n[b](missing)\n```":                             0,
		"[a](docs/missing.md) [b](../outside.md)":                            2,
		"[a](docs/page.md#comment) [b](#missing)":                            2,
	} {
		problems, err := findBrokenLinks(fstest.MapFS{
			"README.md":    {Data: []byte(text)},
			"docs/page.md": {Data: []byte("## Is it `safe`?\r\n[a](../README.md)\n```sh\n# comment\n```\n")},
		})
		require.NoError(t, err)
		require.Len(t, problems, expectedCount, text)
	}
}

// Package test has the multi-process tests. docs/internals/testing.md maps each promise to its test.
package test

// Package test has the multi-process tests. docs/guarantees.md maps each promise to its test.
package test

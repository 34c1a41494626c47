// Command seqkv runs stores, nodes, local clusters and client commands.
package main

import "github.com/seqkv/seqkv/internal/cli"

func main() { cli.Main(cli.Environment{}) }

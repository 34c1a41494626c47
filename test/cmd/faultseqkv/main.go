//go:build unix

// Command faultseqkv is the seqkv binary with the disk and the wall clock of package faultfs. It also
// serves as a proxy.Process.
package main

import (
	"log"
	"os"

	"github.com/seqkv/seqkv/internal/cli"
	"github.com/seqkv/seqkv/internal/platform"
	"github.com/seqkv/seqkv/test/faultfs"
	"github.com/seqkv/seqkv/test/proxy"
)

func main() {
	if len(os.Args) > 1 && os.Args[1] == proxy.ProcessArgument {
		if err := proxy.ServeProcess(); err != nil {
			log.Fatal(err)
		}
		return
	}
	var environment cli.Environment
	if directory := os.Getenv(faultfs.DirectoryVariable); directory != "" {
		disk, err := faultfs.New(directory)
		if err != nil {
			log.Fatal(err)
		}
		environment = cli.Environment{FS: disk, WallClock: disk.Now}
		readBootClock := platform.ReadBootClock
		platform.ReadBootClock = func() platform.BootClock {
			boot := readBootClock()
			boot.ID += disk.GetBootCount()
			return boot
		}
	}
	cli.Main(environment)
}

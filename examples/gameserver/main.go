// Command gameserver shows a trade, a match settlement, a flash sale and a crash in the middle of
// a commit. game.go is the code that a game server would have. Start `seqkv dev`, then:
//
//	go run ./examples/gameserver
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"strings"

	"github.com/seqkv/seqkv"
)

type options struct {
	Endpoints, Stores string
}

func (o options) connect(ctx context.Context) (*seqkv.DB, error) {
	if o.Stores != "" {
		return seqkv.Open(ctx, seqkv.Config{StoreAddresses: strings.Split(o.Stores, ",")})
	}
	return seqkv.Dial(ctx, strings.Split(o.Endpoints, ",")...)
}

func main() {
	runCrashPlan()
	var options options
	flag.StringVar(&options.Endpoints, "endpoint", "127.0.0.1:7400", "comma-separated API addresses of nodes")
	flag.StringVar(&options.Stores, "stores", "", "comma-separated store addresses; makes this process a node instead of using -endpoint")
	flag.Parse()
	if err := runScenarios(context.Background(), os.Stdout, options); err != nil {
		exitWithError(err)
	}
}

func exitWithError(err error) {
	fmt.Fprintln(os.Stderr, "gameserver:", err)
	os.Exit(1)
}

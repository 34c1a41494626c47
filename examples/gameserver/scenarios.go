package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/seqkv/seqkv"
)

// runScenarios prints one line for each scenario.
func runScenarios(ctx context.Context, output io.Writer, options options) error {
	db, err := options.connect(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	g := &game{db: db, prefix: fmt.Sprintf("example/%s/", db.NewID())}
	for _, scenario := range []func(context.Context) (string, error){
		g.showTrade, g.showMatch, g.showFlashSale,
		func(ctx context.Context) (string, error) { return g.showCrash(ctx, options) },
	} {
		report, err := scenario(ctx)
		if err != nil {
			return err
		}
		fmt.Fprintln(output, report)
	}
	return nil
}

func (g *game) putValue(ctx context.Context, key []byte, value string) error {
	_, err := g.db.RunTransaction(ctx, func(tx *seqkv.Txn) error {
		tx.Put(key, []byte(value))
		return nil
	})
	return err
}

func (g *game) getValue(ctx context.Context, key []byte) (string, error) {
	response, err := g.db.Read(ctx, seqkv.ReadRequest{Keys: [][]byte{key}})
	if err != nil {
		return "", err
	}
	return string(response.Entries[0].Value), nil
}

func (g *game) showTrade(ctx context.Context) (string, error) {
	t := trade{ID: "8812", Seller: "alice", Buyer: "bob", Item: "sword", Price: 50}
	if err := errors.Join(g.putValue(ctx, g.getItemKey(t.Seller, t.Item), "iron"), g.putValue(ctx, g.getGoldKey(t.Buyer), "100")); err != nil {
		return "", err
	}
	first, err := g.runTrade(ctx, t, nil)
	if err != nil {
		return "", err
	}
	repeat, err := g.runTrade(ctx, t, nil)
	if err != nil {
		return "", err
	}
	gold, err := g.getValue(ctx, g.getGoldKey(t.Buyer))
	return fmt.Sprintf("trade: %v, repeated: %v, bob has %s gold", first.Status, repeat.Status, gold), err
}

func (g *game) showMatch(ctx context.Context) (string, error) {
	first, firstErr := g.startMatch(ctx, "1", "carol", "dave")
	overlapping, overlappingErr := g.startMatch(ctx, "2", "carol", "erin")
	if err := errors.Join(firstErr, overlappingErr); err != nil {
		return "", err
	}
	outcome, err := g.settleMatch(ctx, first, "carol", 25)
	if err != nil {
		return "", err
	}
	_, err = g.settleMatch(ctx, overlapping, "erin", 25)
	if err != nil && !errors.Is(err, errRatingChanged) {
		return "", err
	}
	return fmt.Sprintf("match: %v, match with a stale rating refused: %t", outcome.Status, err != nil), nil
}

func (g *game) showFlashSale(ctx context.Context) (string, error) {
	const buyerCount, stock, price = 200, 50, 10
	if err := g.putValue(ctx, g.getStockKey("crown"), strconv.Itoa(stock)); err != nil {
		return "", err
	}
	var soldCount atomic.Int32
	var buyers errgroup.Group
	buyers.SetLimit(64)
	for index := range buyerCount {
		buyers.Go(func() error {
			buyer := fmt.Sprint("buyer", index)
			err := g.putValue(ctx, g.getGoldKey(buyer), strconv.Itoa(price))
			if err == nil {
				err = g.buyFromSale(ctx, buyer, "crown", price)
			}
			if err == nil {
				soldCount.Add(1)
			} else if errors.Is(err, errSoldOut) {
				return nil
			}
			return err
		})
	}
	if err := buyers.Wait(); err != nil {
		return "", err
	}
	remaining, err := g.getValue(ctx, g.getStockKey("crown"))
	return fmt.Sprintf("flash sale: %d buyers, %d sold, %s left", buyerCount, soldCount.Load(), remaining), err
}

// crashVariable passes a crashPlan to a child process.
const crashVariable = "GAMESERVER_CRASH_PLAN"

type crashPlan struct {
	Options options
	Prefix  string
	Trade   trade
	// Delay is the time from the start of the commit to the crash.
	Delay time.Duration
}

// showCrash has game servers die at different points of a commit. Their successor cannot know
// whether the commit went through, and does not need to: it repeats the trade.
func (g *game) showCrash(ctx context.Context, options options) (string, error) {
	delays := []time.Duration{0, 100 * time.Microsecond, time.Millisecond, 3 * time.Millisecond, 50 * time.Millisecond}
	executable, err := os.Executable()
	if err = errors.Join(err, g.putValue(ctx, g.getGoldKey("grace"), "100")); err != nil {
		return "", err
	}
	committedCount := 0
	for index, delay := range delays {
		t := trade{ID: fmt.Sprint("crash", index), Seller: "frank", Buyer: "grace", Item: fmt.Sprint("gem", index), Price: 10}
		plan, err := json.Marshal(crashPlan{Options: options, Prefix: g.prefix, Trade: t, Delay: delay})
		if err = errors.Join(err, g.putValue(ctx, g.getItemKey(t.Seller, t.Item), "red")); err != nil {
			return "", err
		}
		child := exec.CommandContext(ctx, executable)
		child.Env = append(os.Environ(), crashVariable+"="+string(plan))
		if output, err := child.CombinedOutput(); child.ProcessState == nil || child.ProcessState.ExitCode() != crashExitCode {
			return "", fmt.Errorf("child process did not reach its crash: %w: %s", err, output)
		}
		outcome, err := g.runTrade(ctx, t, nil)
		if err != nil {
			return "", err
		}
		if outcome.Status == seqkv.StatusDuplicate {
			committedCount++
		}
	}
	gold, err := g.getValue(ctx, g.getGoldKey("grace"))
	return fmt.Sprintf("crash: %d trades of 10 gold, grace has %s of 100 gold (%d had committed before the crash)", len(delays), gold, committedCount), err
}

const crashExitCode = 137

// runCrashPlan returns at once unless this process is a child of showCrash.
func runCrashPlan() {
	var plan crashPlan
	if json.Unmarshal([]byte(os.Getenv(crashVariable)), &plan) != nil {
		return
	}
	ctx := context.Background()
	db, err := plan.Options.connect(ctx)
	if err == nil {
		_, err = (&game{db: db, prefix: plan.Prefix}).runTrade(ctx, plan.Trade, func() {
			time.AfterFunc(plan.Delay, func() { os.Exit(crashExitCode) })
		})
	}
	if err != nil {
		exitWithError(err)
	}
	// The server dies before it can tell the players.
	os.Exit(crashExitCode)
}

package main

import (
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/seqkv/seqkv/internal/pb"
	"github.com/seqkv/seqkv/internal/store"
	"github.com/seqkv/seqkv/internal/txn"
)

var (
	playerCount  = flag.Int("players", 1_000_000, "players that the case 'players' loads")
	outcomeCount = flag.Int("outcomes", 10_000_000, "outcomes that the case 'outcomes' writes; it must be the first case")
	archivePath  = flag.String("archive", "", "destination of the case 'archiver'")
)

func (b *benchmark) newPrimaryCommand(arguments ...string) *exec.Cmd {
	arguments = slices.Concat(getLauncher(0), []string{*binary}, arguments, []string{"--stores", b.east.addresses})
	return exec.CommandContext(b.ctx, arguments[0], arguments[1:]...)
}

func (b *benchmark) loadPlayers() error {
	start := time.Now()
	if output, err := b.newPrimaryCommand("load", "--players", strconv.Itoa(*playerCount)).CombinedOutput(); err != nil {
		return fmt.Errorf("seqkv load: %w: %s", err, output)
	}
	fmt.Printf("load of %d players: %.1f s\n", *playerCount, time.Since(start).Seconds())
	return nil
}

// compareRows returns an error unless both clusters export the same rows. The primary must be idle.
func (b *benchmark) compareRows() error {
	if _, err := b.waitUntilFollowing(b.west); err != nil {
		return err
	}
	time.Sleep(2 * time.Second)
	var digests []string
	for _, r := range []*region{b.east, b.west} {
		digest := sha256.New()
		command := exec.CommandContext(b.ctx, *binary, "export", "--accept-lag", "--stores", r.addresses, "")
		command.Stdout, command.Stderr = digest, os.Stderr
		if err := command.Run(); err != nil {
			return fmt.Errorf("seqkv export: %w", err)
		}
		digests = append(digests, hex.EncodeToString(digest.Sum(nil)))
	}
	if digests[0] != digests[1] {
		return fmt.Errorf("the SHA-256 of the standby's rows is %s, expected %s", digests[1], digests[0])
	}
	fmt.Println("compare: both clusters have the same rows")
	return nil
}

func (b *benchmark) startArchiver() error {
	b.archiver = b.newPrimaryCommand("archive", "--to", *archivePath)
	return b.archiver.Start()
}

func (b *benchmark) stopArchiver() {
	if b.archiver != nil && b.archiver.Process != nil {
		_ = b.archiver.Process.Kill()
		_ = b.archiver.Wait()
	}
}

// loadOutcomes restores outcomes of the last day into the primary, which no load could commit within a run.
func (b *benchmark) loadOutcomes() error {
	const batchOutcomeCount, windowBatchCount = 8192, 16
	log, start := b.east.connection.Client.OpenLog(), time.Now()
	defer log.Close()
	state, err := log.Update(b.ctx, &pb.Update{Kind: pb.Update_KIND_BEGIN_RESTORE})
	results, now := make(chan error, windowBatchCount), log.Now()
	for range windowBatchCount {
		results <- nil
	}
	for first := 0; first < *outcomeCount && err == nil; first += batchOutcomeCount {
		batch := &pb.Batch{
			Epoch: state.Epoch, Sequence: state.Sequence + 1, FirstVersion: state.Version + 1, LastVersion: uint64(*outcomeCount),
			Time: now, MaxIdTime: now, Restore: &pb.Dump{RestoreTime: 1, Last: first+batchOutcomeCount >= *outcomeCount},
		}
		for index := first; index < min(first+batchOutcomeCount, *outcomeCount); index++ {
			idTime := now - int64(*outcomeCount-index)*((24*time.Hour).Microseconds()/int64(*outcomeCount))
			hash := txn.NewID(0)
			batch.Restore.Outcomes = append(batch.Restore.Outcomes,
				txn.AppendRecord(nil, txn.NewID(idTime), txn.Hash(hash[len(hash)-len(txn.Hash{}):]), txn.StatusCommitted, uint64(index+1), idTime, nil))
		}
		if _, err = store.ApplyBatch(state, batch); err == nil {
			err = <-results
			log.Commit(batch, func(err error) { results <- err })
		}
	}
	for count := 0; count < windowBatchCount && err == nil; count++ {
		err = <-results
	}
	fmt.Printf("restore of %d outcomes: %.1f s\n", *outcomeCount, time.Since(start).Seconds())
	return err
}

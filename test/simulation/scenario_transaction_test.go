package simulation

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/test/faults/operator"
)

const (
	largeTable            = "scenario_large"
	largeTransactionBytes = 6 << 20
)

// prepareLargeTransactions overwrites all rows of a table in one transaction of a client that can be killed.
func prepareLargeTransactions(c *scenario) (runRound func()) {
	rowCount := operator.Choose(c.random, 3, 48, 3000)
	formatRow := func(index int) string { return fmt.Sprintf("%04d", index) }
	c.splitRows = []string{largeTable + ":" + formatRow(rowCount/3), largeTable + ":" + formatRow(2*rowCount/3)}
	// The checksum of no rows is zero.
	var committedChecksum uint32
	return func() {
		content := make([]byte, largeTransactionBytes/rowCount*rowCount)
		_, _ = rand.NewChaCha8([32]byte{byte(c.roundIndex)}).Read(content)
		ctx, cancel := context.WithTimeout(context.Background(), operator.AttemptTimeout)
		defer cancel()
		writer := operator.Choose(c.random, c.listProcesses(roleClient)...).storage.Client
		transaction, err := writer.Begin(ctx)
		if err != nil {
			return
		}
		for index, valueBytes := 0, len(content)/rowCount; index < rowCount; index++ {
			transaction.Set(client.Key{Table: largeTable, Row: formatRow(index), Column: scenarioColumn}, content[index*valueBytes:][:valueBytes])
		}
		_, err = transaction.Commit(ctx)
		c.logger.Info("large transaction ends", "error", err)
		isUndetermined := errors.Is(err, client.ErrUndetermined)
		if isUndetermined {
			// No commit of the transaction can follow a later writer of its primary.
			c.commitOnce(func(ctx context.Context, transaction client.ReadWriter) error {
				return rewriteLargeTable(ctx, transaction, rowCount, formatRow)
			})
		}
		actualChecksum := c.readLargeTableChecksum()
		if newChecksum := crc32.ChecksumIEEE(content); err == nil || (isUndetermined && actualChecksum == newChecksum) {
			committedChecksum = newChecksum
			c.counts["large transaction committed"]++
		}
		c.requireEqual("checksum of the large table", committedChecksum, actualChecksum)
	}
}

func rewriteLargeTable(ctx context.Context, transaction client.ReadWriter, rowCount int, formatRow func(int) string) error {
	keys := make([]client.Key, rowCount)
	for index := range keys {
		keys[index] = client.Key{Table: largeTable, Row: formatRow(index), Column: scenarioColumn}
	}
	cells, err := transaction.BatchGet(ctx, keys)
	for index, cell := range cells {
		transaction.Set(keys[index], cell.Value)
	}
	return err
}

func (c *scenario) readLargeTableChecksum() (checksum uint32) {
	c.readSnapshot("read the large table", func(ctx context.Context, snapshot *client.Snapshot) error {
		checksum = 0
		for cell, err := range snapshot.Scan(ctx, client.Range{Table: largeTable}) {
			if err != nil {
				return err
			}
			checksum = crc32.Update(checksum, crc32.IEEETable, cell.Value)
		}
		return nil
	})
	return checksum
}

package client_test

import (
	"context"
	"fmt"
	"log"

	"github.com/cutwater/cutwater/client"
)

// One transaction writes a cell and adds to a counter. A view at or above its
// commit timestamp shows both.
func Example() {
	ctx := context.Background()
	c, err := client.Open(client.Config{Coordinators: startExampleCluster()})
	if err != nil {
		log.Fatal(err)
	}
	title := client.Key{Table: "articles", Row: "percolator", Column: "title"}
	articleCount := client.Key{Table: "totals", Row: "articles", Column: "count"}

	committed, err := c.Update(ctx, func(transaction client.ReadWriter) error {
		cell, err := transaction.Get(ctx, title)
		if err != nil {
			return err
		}
		if !cell.Exists {
			transaction.Add(articleCount, 1)
		}
		transaction.Set(title, []byte("Large-scale Incremental Processing"))
		return nil
	})
	if err != nil {
		log.Fatal(err)
	}

	var cell client.Cell
	var counter client.Counter
	_, err = c.View(ctx, committed, func(reader client.Reader) (err error) {
		if cell, err = reader.Get(ctx, title); err == nil {
			counter, err = reader.Sum(ctx, articleCount)
		}
		return err
	})
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("%s (1 of %d)\n", cell.Value, counter.GetValue(0))
	if err := c.Close(); err != nil {
		log.Fatal(err)
	}
	// Output: Large-scale Incremental Processing (1 of 1)
}

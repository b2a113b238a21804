// Command suffixlist prints Cutwater's Public Suffix List, so that the Java peers
// compute the same registrable domains.
package main

import (
	"log"
	"os"

	"github.com/cutwater/cutwater/crawl/domain"
)

func main() {
	if _, err := os.Stdout.Write(domain.GetDefaultSuffixList()); err != nil {
		log.Fatal(err)
	}
}

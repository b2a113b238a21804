// Command check compares an export with the views that test/reference recomputes
// from the input. It exits 1 if a row differs.
package main

import (
	"errors"
	"fmt"
	"log"
	"os"

	"github.com/cutwater/cutwater/test/reference"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: check INPUT_FILE EXPORT_DIRECTORY")
	}
	if err := checkExport(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func checkExport(inputPath, exportDirectory string) error {
	input, err := os.Open(inputPath)
	if err != nil {
		return err
	}
	defer input.Close()
	var index reference.Index
	if err := index.AddChanges(input); err != nil {
		return err
	}
	comparison, err := index.CompareExport(exportDirectory)
	if err != nil {
		return err
	}
	if differences := comparison.FormatDifferences(); differences != "" {
		return errors.New(differences)
	}
	for _, file := range comparison {
		fmt.Printf("%s: %d rows match\n", file.FileName, file.ExpectedRowCount)
	}
	return nil
}

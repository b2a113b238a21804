package loader

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"strings"

	"github.com/cutwater/cutwater/internal/jobs/location"
)

// listInputObjects is listInputFiles for one URL.
func listInputObjects(ctx context.Context, url string) (files []*inputFile, ignoredPaths []string) {
	objects, isPrefix, err := location.ListObjects(ctx, url)
	for _, object := range objects {
		switch name := object.Info.Name(); {
		case isPrefix && strings.Contains("/"+name, "/."):
		case isPrefix && !isCrawlFileName(path.Base(name)):
			ignoredPaths = append(ignoredPaths, object.URL)
		default:
			files = append(files, &inputFile{path: object.URL, info: object.Info, object: &object})
		}
	}
	switch {
	case err != nil:
	case len(objects) == 0:
		err = errors.New("no object has this key or prefix")
	case len(files) == 0:
		err = fmt.Errorf("the prefix has no object that ends in %s, with or without .gz or .zst", strings.Join(crawlFileExtensions, ", "))
	default:
		return files, ignoredPaths
	}
	return []*inputFile{newUnlistedFile(url, err)}, ignoredPaths
}

func (f *inputFile) openContent(ctx context.Context) (location.File, error) {
	if f.object != nil {
		return f.object.Open(ctx)
	}
	return os.Open(f.path)
}

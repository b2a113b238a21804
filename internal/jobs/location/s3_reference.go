package location

import (
	"context"
	"path"
	"path/filepath"
	"strings"
)

// Keys are opaque: an empty segment, "." and ".." are names like any other.

// formatReference requires a target in the same bucket.
func (p *prefix) formatReference(target *prefix) string {
	if reference, err := filepath.Rel("/"+p.key, "/"+target.key); err == nil && p.joinReference(reference).key == target.key {
		return reference
	}
	return target.String()
}

// joinReference keeps the segments of p.key that reference does not leave.
func (p *prefix) joinReference(reference string) *prefix {
	key := p.key
	for segment := range strings.SplitSeq(reference, "/") {
		if segment == ".." {
			key, _ = path.Split(strings.TrimRight(key, "/"))
		} else if segment != "." {
			key += segment + "/"
		}
	}
	return &prefix{p.client, p.bucket, key}
}

func (p *prefix) openReference(ctx context.Context, reference string) (Directory, error) {
	joined, cleaned := p.joinReference(reference), p.withKey(path.Join("/", p.key, reference)[1:])
	if joined.key == cleaned.key {
		return joined, nil
	}
	// Release v0.4.0 wrote the same reference for both.
	if entries, err := joined.ListEntries(ctx); err != nil || len(entries) > 0 {
		return joined, err
	}
	return cleaned, nil
}

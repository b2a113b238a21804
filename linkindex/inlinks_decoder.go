package linkindex

import (
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// inlinkDecoder decodes the target once for all its consecutive rows, and a host once
// for all its consecutive targets and the sources on it.
type inlinkDecoder struct {
	targetKey, target string
	isTargetValid     bool
	// hostKey is the start of targetKey through "/", or empty if host is not set.
	hostKey, host string
	texts         stringArena
}

// buildHostURL returns the URL whose key is d.hostKey, shared and rest. It is only a
// shortcut: ok is false also for valid keys with a port or without a path.
func (d *inlinkDecoder) buildHostURL(shared, rest string) (url string, ok bool) {
	if len(shared) < len("s/") {
		shared, rest = shared+rest, ""
	}
	scheme := httpsPrefix
	if strings.HasPrefix(shared, string(httpMarker)+"/") {
		scheme = httpPrefix
	} else if !strings.HasPrefix(shared, string(httpsMarker)+"/") {
		return "", false
	}
	builder := d.texts.beginString(len(scheme) + len(d.host) + len(shared) + len(rest))
	builder.WriteString(scheme)
	builder.WriteString(d.host)
	builder.WriteString(shared[1:])
	builder.WriteString(rest)
	return d.texts.endString(), true
}

func (d *inlinkDecoder) decodeTarget(targetKey string) {
	d.targetKey = targetKey
	if tail, isOnHost := strings.CutPrefix(targetKey, d.hostKey); isOnHost && d.hostKey != "" {
		if d.target, d.isTargetValid = d.buildHostURL(tail, ""); d.isTargetValid {
			return
		}
	}
	d.hostKey = ""
	if d.target, d.isTargetValid = d.decodeKey(targetKey); d.isTargetValid {
		if _, host, remainder, _ := splitURL(d.target); strings.HasPrefix(remainder, "/") {
			d.hostKey, d.host = targetKey[:len(host)+1], host
		}
	}
}

// decodeSource equals decodeURLKey of decodeRelativeSourceKey.
func (d *inlinkDecoder) decodeSource(relative string) (source string, ok bool) {
	if len(relative) > 1 && relative[0] >= sameHostMarker && d.hostKey != "" && strings.IndexByte(relative, 0) < 0 {
		tail, sharedLength := d.targetKey[len(d.hostKey):], int(relative[0]-sameHostMarker)
		if sharedLength == len(tail) || (sharedLength < len(tail) && tail[sharedLength] != relative[1]) {
			if source, ok = d.buildHostURL(tail[:sharedLength], relative[1:]); ok {
				return source, true
			}
		}
	}
	return d.decodeKey(decodeRelativeSourceKey(d.targetKey, relative))
}

func (d *inlinkDecoder) decodeKey(key string) (url string, ok bool) {
	return writeKeyURL(d.texts.beginString(len(key)+len(httpsPrefix)), key)
}

// cutTarget sets d.target, and returns the rest of the row.
func (d *inlinkDecoder) cutTarget(key client.Key) (relativeSourceKey string, ok bool) {
	targetKey, relativeSourceKey, hasSeparator := strings.Cut(key.Row, inlinkSeparator)
	if targetKey != d.targetKey {
		d.decodeTarget(targetKey)
	}
	return relativeSourceKey, d.isTargetValid && hasSeparator && key.Column == valueColumn
}

// decodeLink returns only the target and the source for a deletion.
func (d *inlinkDecoder) decodeLink(key client.Key, write client.Write) (Inlink, error) {
	relativeSourceKey, isTargetValid := d.cutTarget(key)
	source, isSourceValid := d.decodeSource(relativeSourceKey)
	switch {
	case !isTargetValid || !isSourceValid || (len(write.Value) == 0 && !write.IsDelete):
		return Inlink{}, &MalformedRowError{Key: key}
	case write.IsDelete:
		return Inlink{Target: d.target, Source: source}, nil
	default:
		return Inlink{Target: d.target, Source: source, Rel: crawl.Rel(write.Value[0]) &^ updateFlag, Anchor: d.texts.copyString(aliasString(write.Value[1:]))}, nil
	}
}

func (d *inlinkDecoder) decodeCount(counter client.Counter) (InlinkCount, error) {
	if rest, ok := d.cutTarget(counter.Key); !ok || rest != "" || len(counter.Values) > 1 {
		return InlinkCount{}, &MalformedRowError{Key: counter.Key}
	}
	return InlinkCount{Target: d.target, Count: counter.GetValue(0)}, nil
}

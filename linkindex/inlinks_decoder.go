package linkindex

import (
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// inlinkDecoder decodes the target once for all its consecutive rows, and a host once
// for all its consecutive targets and the sources on it. It keeps no part of a row.
type inlinkDecoder struct {
	// Each row overwrites these.
	targetKey, target, source []byte
	isTargetValid             bool
	// targetText is empty, or equals target.
	targetText string
	// hostKey is the start of targetKey through "/", or empty if host is not set.
	hostKey, host string
	texts         stringArena
}

// appendHostURL appends the URL whose key is d.hostKey, shared and rest. It is only a
// shortcut: ok is false also for valid keys with a port or without a path.
func (d *inlinkDecoder) appendHostURL(url []byte, shared, rest string) (_ []byte, ok bool) {
	if len(shared) < len("s/") {
		shared, rest = shared+rest, ""
	}
	if strings.HasPrefix(shared, string(httpsMarker)+"/") {
		url = append(url, httpsPrefix...)
	} else if strings.HasPrefix(shared, string(httpMarker)+"/") {
		url = append(url, httpPrefix...)
	} else {
		return url, false
	}
	return append(append(append(url, d.host...), shared[1:]...), rest...), true
}

func (d *inlinkDecoder) decodeTarget(targetKey string) {
	d.targetKey, d.targetText = append(d.targetKey[:0], targetKey...), ""
	if tail, isOnHost := strings.CutPrefix(targetKey, d.hostKey); isOnHost && d.hostKey != "" {
		if d.target, d.isTargetValid = d.appendHostURL(d.target[:0], tail, ""); d.isTargetValid {
			return
		}
	}
	d.hostKey = ""
	d.targetText, d.isTargetValid = d.decodeKey(targetKey)
	if d.target = append(d.target[:0], d.targetText...); d.isTargetValid {
		if _, host, remainder, _ := splitURL(d.targetText); strings.HasPrefix(remainder, "/") {
			d.hostKey, d.host = d.texts.copyString(targetKey[:len(host)+1]), host
		}
	}
}

// decodeSource sets d.source to decodeURLKey of decodeRelativeSourceKey.
func (d *inlinkDecoder) decodeSource(relative string) (ok bool) {
	targetKey := aliasString(d.targetKey)
	if len(relative) > 1 && relative[0] >= sameHostMarker && d.hostKey != "" && strings.IndexByte(relative, 0) < 0 {
		tail, sharedLength := targetKey[len(d.hostKey):], int(relative[0]-sameHostMarker)
		if sharedLength == len(tail) || (sharedLength < len(tail) && tail[sharedLength] != relative[1]) {
			if d.source, ok = d.appendHostURL(d.source[:0], tail[:sharedLength], relative[1:]); ok {
				return true
			}
		}
	}
	source, ok := d.decodeKey(decodeRelativeSourceKey(targetKey, relative))
	d.source = append(d.source[:0], source...)
	return ok
}

func (d *inlinkDecoder) decodeKey(key string) (url string, ok bool) {
	return writeKeyURL(d.texts.beginString(len(key)+len(httpsPrefix)), key)
}

// cutTarget sets d.target, and returns the rest of the row.
func (d *inlinkDecoder) cutTarget(row, column string) (relativeSourceKey string, ok bool) {
	if length := len(d.targetKey); length < len(row) && row[length] == inlinkSeparator[0] && row[:length] == string(d.targetKey) {
		return row[length+1:], d.isTargetValid && column == valueColumn
	}
	targetKey, relativeSourceKey, hasSeparator := strings.Cut(row, inlinkSeparator)
	d.decodeTarget(targetKey)
	return relativeSourceKey, d.isTargetValid && hasSeparator && column == valueColumn
}

// readLink sets d.target and d.source. The anchor, which aliases write, and rel are zero for a deletion.
func (d *inlinkDecoder) readLink(row, column string, write client.Write) (anchor []byte, rel crawl.Rel, ok bool) {
	relativeSourceKey, ok := d.cutTarget(row, column)
	if ok = ok && d.decodeSource(relativeSourceKey); write.IsDelete || len(write.Value) == 0 {
		return nil, 0, ok && write.IsDelete
	}
	return write.Value[1:], crawl.Rel(write.Value[0]) &^ updateFlag, ok
}

// readCount sets d.target, and reports whether the counter is a valid count.
func (d *inlinkDecoder) readCount(row, column string, values []int64) bool {
	rest, ok := d.cutTarget(row, column)
	return ok && rest == "" && len(values) <= 1
}

func (d *inlinkDecoder) getTargetText() string {
	if d.targetText == "" {
		d.targetText = d.texts.copyString(aliasString(d.target))
	}
	return d.targetText
}

// decodeLink returns only the target and the source for a deletion.
func (d *inlinkDecoder) decodeLink(key client.Key, write client.Write) (Inlink, error) {
	anchor, rel, ok := d.readLink(key.Row, key.Column, write)
	if !ok {
		return Inlink{}, &MalformedRowError{Key: key}
	}
	return Inlink{Target: d.getTargetText(), Source: d.texts.copyString(aliasString(d.source)), Anchor: d.texts.copyString(aliasString(anchor)), Rel: rel}, nil
}

func (d *inlinkDecoder) decodeCount(counter client.Counter) (InlinkCount, error) {
	if !d.readCount(counter.Row, counter.Column, counter.Values) {
		return InlinkCount{}, &MalformedRowError{Key: counter.Key}
	}
	return InlinkCount{Target: d.getTargetText(), Count: counter.GetValue(0)}, nil
}

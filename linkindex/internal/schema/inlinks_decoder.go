package schema

import (
	"strings"

	"github.com/cutwater/cutwater/client"
	"github.com/cutwater/cutwater/crawl"
)

// InlinkDecoder decodes the target once for all its consecutive rows, and a host once
// for all its consecutive targets and the sources on it. It keeps no part of a row.
type InlinkDecoder struct {
	// Each row overwrites these.
	targetKey, Target, Source []byte
	isTargetValid             bool
	// targetText is empty, or equals Target.
	targetText string
	// hostKey is the start of targetKey through "/", or empty if host is not set.
	hostKey, host string
	texts         StringArena
}

// appendHostURL appends the URL whose key is d.hostKey, shared and rest. It is only a
// shortcut: ok is false also for valid keys with a port or without a path.
func (d *InlinkDecoder) appendHostURL(url []byte, shared, rest string) (_ []byte, ok bool) {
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

func (d *InlinkDecoder) decodeTarget(targetKey string) {
	d.targetKey, d.targetText = append(d.targetKey[:0], targetKey...), ""
	if tail, isOnHost := strings.CutPrefix(targetKey, d.hostKey); isOnHost && d.hostKey != "" {
		if d.Target, d.isTargetValid = d.appendHostURL(d.Target[:0], tail, ""); d.isTargetValid {
			return
		}
	}
	d.hostKey = ""
	d.targetText, d.isTargetValid = d.texts.DecodeURLKey(targetKey)
	if d.Target = append(d.Target[:0], d.targetText...); d.isTargetValid {
		if _, host, remainder, _ := splitURL(d.targetText); strings.HasPrefix(remainder, "/") {
			d.hostKey, d.host = d.texts.CopyString(targetKey[:len(host)+1]), host
		}
	}
}

// decodeSource sets d.Source to DecodeURLKey of decodeRelativeSourceKey.
func (d *InlinkDecoder) decodeSource(relative string) (ok bool) {
	targetKey := AliasString(d.targetKey)
	if len(relative) > 1 && relative[0] >= sameHostMarker && d.hostKey != "" && strings.IndexByte(relative, 0) < 0 {
		tail, sharedLength := targetKey[len(d.hostKey):], int(relative[0]-sameHostMarker)
		if sharedLength == len(tail) || (sharedLength < len(tail) && tail[sharedLength] != relative[1]) {
			if d.Source, ok = d.appendHostURL(d.Source[:0], tail[:sharedLength], relative[1:]); ok {
				return true
			}
		}
	}
	source, ok := d.texts.DecodeURLKey(decodeRelativeSourceKey(targetKey, relative))
	d.Source = append(d.Source[:0], source...)
	return ok
}

// cutTarget sets d.Target, and returns the rest of the row.
func (d *InlinkDecoder) cutTarget(row, column string) (relativeSourceKey string, ok bool) {
	if length := len(d.targetKey); length < len(row) && row[length] == inlinkSeparator[0] && row[:length] == string(d.targetKey) {
		return row[length+1:], d.isTargetValid && column == ValueColumn
	}
	targetKey, relativeSourceKey, hasSeparator := strings.Cut(row, inlinkSeparator)
	d.decodeTarget(targetKey)
	return relativeSourceKey, d.isTargetValid && hasSeparator && column == ValueColumn
}

// ReadLink sets d.Target and d.Source. The anchor, which aliases write, and rel are zero for a deletion.
func (d *InlinkDecoder) ReadLink(row, column string, write client.Write) (anchor []byte, rel crawl.Rel, ok bool) {
	relativeSourceKey, ok := d.cutTarget(row, column)
	if ok = ok && d.decodeSource(relativeSourceKey); write.IsDelete || len(write.Value) == 0 {
		return nil, 0, ok && write.IsDelete
	}
	anchor, rel = DecodeLinkValue(write.Value)
	return anchor, rel, ok
}

// DecodeLinkValue is the inverse of EncodeLinkValue. The results are zero for an absent link.
func DecodeLinkValue(value []byte) (anchor []byte, rel crawl.Rel) {
	if len(value) == 0 {
		return nil, 0
	}
	return value[1:], crawl.Rel(value[0]) &^ updateFlag
}

// ReadCount sets d.Target, and reports whether the counter is a valid count.
func (d *InlinkDecoder) ReadCount(row, column string, values []int64) bool {
	rest, ok := d.cutTarget(row, column)
	return ok && rest == "" && len(values) <= 1
}

// GetTargetText returns d.Target as a string that later rows do not overwrite.
func (d *InlinkDecoder) GetTargetText() string {
	if d.targetText == "" {
		d.targetText = d.texts.CopyString(AliasString(d.Target))
	}
	return d.targetText
}

// DecodeLink returns only the target and the source for a deletion.
func (d *InlinkDecoder) DecodeLink(key client.Key, write client.Write) (Inlink, error) {
	anchor, rel, ok := d.ReadLink(key.Row, key.Column, write)
	if !ok {
		return Inlink{}, &MalformedRowError{Key: key}
	}
	return Inlink{Target: d.GetTargetText(), Source: d.texts.CopyString(AliasString(d.Source)), Anchor: d.texts.CopyString(AliasString(anchor)), Rel: rel}, nil
}

// DecodeCount returns the count in a counter of InlinkTable, or a *MalformedRowError.
func (d *InlinkDecoder) DecodeCount(counter client.Counter) (InlinkCount, error) {
	if !d.ReadCount(counter.Row, counter.Column, counter.Values) {
		return InlinkCount{}, &MalformedRowError{Key: counter.Key}
	}
	return InlinkCount{Target: d.GetTargetText(), Count: counter.GetValue(0)}, nil
}
